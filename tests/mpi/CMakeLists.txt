orrery_tests(mpi test_commands)
add_subdirectory(pml)
