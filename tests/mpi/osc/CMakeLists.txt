# window_program(NAME SOURCE): it loads the components, so it has whatever sanitizer they have.
function(window_program name source)
  add_executable(${name} ${source} ../../launch/beside_open_mpi.c)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE PkgConfig::ompi)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  string(TOUPPER ${name} macro)
  target_compile_definitions(mpi_test PRIVATE ${macro}="$<TARGET_FILE:${name}>")
  add_dependencies(mpi_test ${name})
endfunction()

window_program(window_batches window_batches.cpp)
window_program(window_corners window_corners.cpp)
window_program(window_joins window_corners.cpp)
window_program(window_neighbours window_neighbours.cpp)
window_program(window_random window_random.cpp)
window_program(window_survivors window_survivors.cpp)
window_program(window_verdicts window_verdicts.cpp)
target_compile_definitions(window_joins PRIVATE JOINS)
target_link_libraries(window_joins PRIVATE orrery)

foreach(part IN ITEMS accumulate_lock gate gate_lanes window_lock)
  target_sources(mpi_test PRIVATE ${PROJECT_SOURCE_DIR}/src/mpi/osc/${part}.cpp)
endforeach()

if(ORRERY_SANITIZERS)
  return()
endif()

set(program ${PROJECT_BINARY_DIR}/tests/window_fortran)
add_custom_command(OUTPUT ${program} DEPENDS window_fortran.f90
                   COMMAND mpifort.openmpi ${CMAKE_CURRENT_SOURCE_DIR}/window_fortran.f90 -o ${program})
add_custom_target(window_fortran_program DEPENDS ${program})

# Preloaded, it makes Open MPI claim another version.
add_library(other_version MODULE other_version.c)
set_target_properties(other_version PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

target_compile_definitions(mpi_test PRIVATE WINDOW_FORTRAN="${program}"
                                            COMPONENT_FOLDER="$<TARGET_FILE_DIR:orrery-mpi>"
                                            OTHER_VERSION="$<TARGET_FILE:other_version>")
add_dependencies(mpi_test window_fortran_program other_version)
