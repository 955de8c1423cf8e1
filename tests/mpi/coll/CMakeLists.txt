# This program loads the component, so it has whatever sanitizer that has.
add_executable(mpi_collectives mpi_collectives.cpp exchanges.cpp reductions.cpp
                               ../../launch/beside_open_mpi.c)
target_include_directories(mpi_collectives PRIVATE ${PROJECT_SOURCE_DIR}/tests
                                                   ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(mpi_collectives PRIVATE PkgConfig::ompi open_mpi_stand_ins)
set_target_properties(mpi_collectives PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_compile_definitions(mpi_test PRIVATE MPI_COLLECTIVES="$<TARGET_FILE:mpi_collectives>")
add_dependencies(mpi_test mpi_collectives)

foreach(program IN ITEMS mpi_deserters mpi_lengths)
  add_executable(${program} ${program}.cpp ../../launch/beside_open_mpi.c)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${program} PRIVATE PkgConfig::ompi)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  string(TOUPPER ${program} macro)
  target_compile_definitions(mpi_test PRIVATE ${macro}="$<TARGET_FILE:${program}>")
  add_dependencies(mpi_test ${program})
endforeach()
