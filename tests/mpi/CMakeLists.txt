orrery_tests(mpi test_commands)
add_subdirectory(coll)
add_subdirectory(osc)
add_subdirectory(pml)
