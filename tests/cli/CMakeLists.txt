add_executable(waiting_ranks waiting_ranks.cpp)
target_link_libraries(waiting_ranks PRIVATE orrery)

# An MPI program loads Orrery's components, so it has whatever sanitizer they have.
pkg_check_modules(open_mpi REQUIRED IMPORTED_TARGET ompi-c)
add_executable(waiting_mpi_ranks waiting_mpi_ranks.c ../launch/beside_open_mpi.c)
target_link_libraries(waiting_mpi_ranks PRIVATE PkgConfig::open_mpi)

set_target_properties(waiting_ranks waiting_mpi_ranks PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                                 ${PROJECT_BINARY_DIR}/tests)

string(COMPARE NOTEQUAL "${ORRERY_SANITIZERS}" "" sanitized)
orrery_tests(cli orrery_cli test_commands)
target_compile_definitions(
  cli_test PRIVATE WAITING_RANKS="$<TARGET_FILE:waiting_ranks>"
                   WAITING_MPI_RANKS="$<TARGET_FILE:waiting_mpi_ranks>"
                   DENY_CALLS="$<TARGET_FILE:deny_calls>"
                   SANITIZED=${sanitized})
add_dependencies(cli_test waiting_ranks waiting_mpi_ranks deny_calls)
