# Programs that the tests of the launcher and of bootstrap start as ranks.
add_executable(native_ranks native_ranks.cpp)
target_link_libraries(native_ranks PRIVATE orrery fmt::fmt-header-only)

# An MPI program loads Orrery's components, so it has whatever sanitizer they have.
pkg_check_modules(open_mpi REQUIRED IMPORTED_TARGET ompi-c)
foreach(program IN ITEMS mpi_ranks mpi_answers restart_file_ranks)
  add_executable(${program} ${program}.c beside_open_mpi.c)
  target_link_libraries(${program} PRIVATE PkgConfig::open_mpi)
endforeach()

# The same program with MPICH, whose library doesn't run clean under the sanitizers.
pkg_check_modules(mpich REQUIRED mpich)
add_executable(mpich_ranks mpi_ranks.c)
target_include_directories(mpich_ranks SYSTEM PRIVATE ${mpich_INCLUDE_DIRS})
target_link_libraries(mpich_ranks PRIVATE mpich)
set_target_properties(mpich_ranks PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra" LINK_OPTIONS "")

# libpmix doesn't run clean under the sanitizers.
pkg_check_modules(pmix_client REQUIRED IMPORTED_TARGET pmix)
add_executable(pmix_intruder pmix_intruder.c)
target_link_libraries(pmix_intruder PRIVATE PkgConfig::pmix_client)
set_target_properties(pmix_intruder PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra" LINK_OPTIONS "")

set_target_properties(native_ranks mpi_ranks mpi_answers mpich_ranks pmix_intruder restart_file_ranks
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_library(test_commands STATIC command.cpp)
target_include_directories(test_commands PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(test_commands PUBLIC orrery_bootstrap GTest::gmock)
target_compile_definitions(
  test_commands PUBLIC ORRERY_COMMAND="$<TARGET_FILE:orrery_command>"
                       NATIVE_RANKS="$<TARGET_FILE:native_ranks>"
                       MPI_RANKS="$<TARGET_FILE:mpi_ranks>"
                       WITH_SLURM="${PROJECT_SOURCE_DIR}/tests/bootstrap/with_slurm.sh")
# g++ 12 warns falsely inside <regex> under the address sanitizer.
target_compile_options(test_commands PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
add_dependencies(test_commands orrery_command orrery-agent native_ranks mpi_ranks)

orrery_tests(launch orrery_launch test_commands)
target_compile_definitions(launch_test PRIVATE MPI_ANSWERS="$<TARGET_FILE:mpi_answers>"
                                               MPICH_RANKS="$<TARGET_FILE:mpich_ranks>"
                                               RESTART_FILE_RANKS="$<TARGET_FILE:restart_file_ranks>"
                                               PMIX_INTRUDER="$<TARGET_FILE:pmix_intruder>")
add_dependencies(launch_test mpi_answers mpich_ranks pmix_intruder restart_file_ranks)

set(hosts_test /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/hosts_test.py)
foreach(kind Starting Refusing Ending Losing)
  add_test(NAME ManyHosts.${kind} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/with_hosts.sh 4 ${hosts_test} ${kind})
endforeach()
add_test(NAME ManyHosts.Srun COMMAND ${PROJECT_SOURCE_DIR}/tests/bootstrap/with_slurm.sh
                                     salloc --nodes=2 --exclusive ${hosts_test} Srun)
foreach(kind Starting Refusing Ending Losing Srun)
  set_tests_properties(ManyHosts.${kind} PROPERTIES LABELS launch SKIP_REGULAR_EXPRESSION "unshare failed"
                       ENVIRONMENT_MODIFICATION BUILD=set:${PROJECT_BINARY_DIR})
endforeach()
