# Orrery as a guest in somebody else's process.
set(loaded $<TARGET_FILE:orrery> $<TARGET_FILE:orrery-mpi> $<TARGET_FILE:orrery-fi>)
foreach(rule IN ITEMS no_exit_time_destructors only_quiet_threads)
  add_test(NAME ${rule} COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/check_calls.py ${rule}
                                ${loaded})
  set_tests_properties(${rule} PROPERTIES LABELS guest)
endforeach()
