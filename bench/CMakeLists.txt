find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# The scenarios are compiled once, so every library is measured by the very same machine code.
file(GLOB sources CONFIGURE_DEPENDS *.cpp */*.cpp)
list(FILTER sources EXCLUDE REGEX "(_main|_backend|/recovery|/tail)\\.cpp$")
add_library(orrery_scenarios STATIC ${sources})
target_include_directories(orrery_scenarios PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(orrery_scenarios PUBLIC orrery_base PRIVATE CLI11::CLI11
                                                                  nlohmann_json::nlohmann_json)

add_executable(orrery-bench orrery_main.cpp backend/c_backend.cpp backend/orrery_backend.cpp
                            recovery/recovery.cpp recovery/tail.cpp)
target_link_libraries(orrery-bench PRIVATE orrery_scenarios orrery)

file(GLOB mpi_features CONFIGURE_DEPENDS features/mpi/*.cpp)
# mpi_program(SUFFIX PACKAGE NAME): orrery-bench-SUFFIX, if that MPI is installed.
function(mpi_program suffix package name)
  pkg_check_modules(${suffix} IMPORTED_TARGET ${package})
  if(NOT ${suffix}_FOUND OR ORRERY_SANITIZERS)
    return()
  endif()
  add_executable(orrery-bench-${suffix} mpi_main.cpp backend/mpi_backend.cpp ${mpi_features})
  target_compile_definitions(orrery-bench-${suffix} PRIVATE ORRERY_MPI_NAME="${name}"
                                                            OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(orrery-bench-${suffix} PRIVATE orrery_scenarios PkgConfig::${suffix})
endfunction()

mpi_program(openmpi ompi-c "Open MPI")
mpi_program(mpich mpich "MPICH")
