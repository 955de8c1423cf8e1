orrery_tests(provider test_commands PkgConfig::fabric)
add_dependencies(provider_test orrery-fi)
target_compile_definitions(provider_test PRIVATE PROVIDER_FOLDER="$<TARGET_FILE_DIR:orrery-fi>")

# A provider built with a sanitizer can't be loaded into programs that were built without.
if(ORRERY_SANITIZERS)
  return()
endif()

pkg_check_modules(open_mpi REQUIRED IMPORTED_TARGET ompi-c)
add_executable(mpi_promises programs/mpi_promises.c)
target_link_libraries(mpi_promises PRIVATE PkgConfig::open_mpi)
add_executable(ask_agent programs/ask_agent.cpp)
target_link_libraries(ask_agent PRIVATE orrery)
set_target_properties(mpi_promises ask_agent PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                        ${PROJECT_BINARY_DIR}/tests)

target_sources(provider_test PRIVATE allocations.cpp programs/debian.cpp programs/mpi.cpp)
target_compile_definitions(provider_test PRIVATE MPI_PROMISES="$<TARGET_FILE:mpi_promises>"
                                                 ASK_AGENT="$<TARGET_FILE:ask_agent>"
                                                 COMPONENT_FOLDER="$<TARGET_FILE_DIR:orrery-mpi>")
add_dependencies(provider_test mpi_promises ask_agent)
