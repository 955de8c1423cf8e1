# Open MPI looks for each component in a file named mca_KIND_NAME.so. All of those are links to one
# library, so that the components share their state. The folder is Orrery's own, which no Open MPI
# searches unless it is told to.
set(folder ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/orrery)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.c *.cpp)
list(FILTER sources EXCLUDE REGEX "/hook/selection\\.c$")
add_library(orrery-mpi MODULE ${sources})
target_include_directories(orrery-mpi PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(orrery-mpi PRIVATE orrery PkgConfig::ompi ${open_mpi_libraries} event_core)
# What Open MPI's internal headers need, beside those that are installed.
add_library(open_mpi_stand_ins INTERFACE)
if(ompi_VERSION VERSION_LESS 5)
  target_link_libraries(orrery-mpi PRIVATE mca_common_ompio)
else()
  pkg_check_modules(mpi_pmix REQUIRED IMPORTED_TARGET pmix)
  target_link_libraries(open_mpi_stand_ins INTERFACE PkgConfig::mpi_pmix)
endif()
# Some of MPI's calls pass through this library even after MPI_Finalize has closed the components.
target_link_options(orrery-mpi PRIVATE LINKER:-z,nodelete)
target_link_libraries(orrery-mpi PRIVATE orrery_base orrery_collective open_mpi_build absl::inlined_vector absl::function_ref)
# A package's headers keep their old dates, so only this recompiles everything after an upgrade.
target_compile_definitions(orrery-mpi PRIVATE ORRERY_OPEN_MPI_BUILD=${open_mpi_digest})
# Open MPI's headers were configured for a compare-and-swap of 16 bytes.
target_compile_options(orrery-mpi PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mcx16>)
# They also spin on a volatile bool. With this check g++ reads that only once, and spins for ever.
target_compile_options(orrery-mpi PRIVATE -fno-sanitize=bool)
# This file has only Open MPI's inline code, which orders threads in ways that the sanitizer can't see.
set_source_files_properties(completion.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
# That sanitizer crashes on a store into code.
set_source_files_properties(machine_code.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
target_link_options(orrery-mpi PRIVATE LINKER:--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(orrery-mpi PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${folder}
                                            INSTALL_RPATH "$ORIGIN/..")
add_dependencies(orrery-mpi orrery-agent)
install(TARGETS orrery-mpi DESTINATION lib/orrery)

# Open MPI's header for operators includes this one, which isn't installed with the rest.
set(stand_ins ${CMAKE_CURRENT_BINARY_DIR}/stand-ins)
file(CONFIGURE OUTPUT ${stand_ins}/ompi/mpi/fortran/base/fint_2_int.h
     CONTENT "#define OMPI_INT_2_FINT(number) (number)\n")
# Nor are those of Open MPI 5 for POSIX threads.
foreach(part IN ITEMS mutex threads tsd)
  file(CONFIGURE OUTPUT ${stand_ins}/opal/mca/threads/pthreads/threads_pthreads_${part}.h
       CONTENT "#include \"mpi/posix_threads.h\"\n")
endforeach()
target_include_directories(open_mpi_stand_ins SYSTEM INTERFACE ${stand_ins})
target_link_libraries(orrery-mpi PRIVATE open_mpi_stand_ins)

add_library(mca_hook_orrery_selection MODULE hook/selection.c)
target_include_directories(mca_hook_orrery_selection PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(mca_hook_orrery_selection SYSTEM PRIVATE ${ompi_INCLUDE_DIRS} ${stand_ins}
                                                                    ${mpi_pmix_INCLUDE_DIRS})
set_target_properties(mca_hook_orrery_selection PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${folder})
add_dependencies(orrery-mpi mca_hook_orrery_selection)
install(TARGETS mca_hook_orrery_selection DESTINATION lib/orrery)

# Each folder with a component.cpp is one component.
file(GLOB components CONFIGURE_DEPENDS */component.cpp)
file(MAKE_DIRECTORY ${folder})
foreach(component IN LISTS components)
  cmake_path(GET component PARENT_PATH kind)
  cmake_path(GET kind FILENAME kind)
  file(CREATE_LINK liborrery-mpi.so ${folder}/mca_${kind}_orrery.so SYMBOLIC)
  install(FILES ${folder}/mca_${kind}_orrery.so DESTINATION lib/orrery)
endforeach()
