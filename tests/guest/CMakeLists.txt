# Orrery as a guest in somebody else's process.
set(loaded $<TARGET_FILE:orrery> $<TARGET_FILE:orrery-mpi> $<TARGET_FILE:orrery-fi>)
foreach(rule IN ITEMS no_exit_time_destructors only_quiet_threads)
  add_test(NAME ${rule} COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/check_calls.py ${rule}
                                ${loaded})
  set_tests_properties(${rule} PROPERTIES LABELS guest)
endforeach()

# The sanitizers have habits of their own, and need large stacks.
if(ORRERY_SANITIZERS)
  return()
endif()

set(locales ${CMAKE_CURRENT_BINARY_DIR})
add_custom_command(OUTPUT ${locales}/tr_TR.UTF-8/LC_CTYPE
                   COMMAND localedef -i tr_TR -f UTF-8 ${locales}/tr_TR.UTF-8)
add_custom_target(turkish_locale DEPENDS ${locales}/tr_TR.UTF-8/LC_CTYPE)

# Builds a program of the other tests or of the examples with habits.cpp, and runs it with each habit.
function(guest name source ranks_per_machine stack_bytes)
  cmake_parse_arguments(PARSE_ARGV 3 guest "" "" "LIBRARIES;EXCEPT")
  add_executable(guest_${name} ${PROJECT_SOURCE_DIR}/${source} habits.cpp)
  target_include_directories(guest_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(guest_${name} PRIVATE STACK_BYTES=${stack_bytes})
  target_link_libraries(guest_${name} PRIVATE ${guest_LIBRARIES} Threads::Threads)
  target_link_options(guest_${name} PRIVATE LINKER:--wrap=main)
  set_target_properties(guest_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(guest_${name} turkish_locale)
  set(habits traps rounding commas spaces turkish at_exit small_stack forks)
  list(REMOVE_ITEM habits ${guest_EXCEPT})
  foreach(habit IN LISTS habits)
    add_test(NAME guest.${name}.${habit}
             COMMAND orrery_command run --bind none --machines 2 --ranks-per-machine ${ranks_per_machine} --
                     $<TARGET_FILE:guest_${name}>)
    set_tests_properties(guest.${name}.${habit} PROPERTIES LABELS guest TIMEOUT 120
                                                           ENVIRONMENT "HABIT=${habit};LOCPATH=${locales}")
  endforeach()
endfunction()

guest(native examples/halo.cpp 2 65536 LIBRARIES orrery)
guest(collectives examples/collectives.cpp 2 65536 LIBRARIES orrery)
guest(c tests/rank/c_interface.c 1 65536 LIBRARIES orrery)
guest(team tests/team/team_ranks.c 2 65536 LIBRARIES orrery)
# In Turkish, libfabric itself misspells the variable by which it finds providers.
guest(provider tests/guest/fabric.cpp 2 131072 LIBRARIES test_commands PkgConfig::fabric EXCEPT turkish)
guest(mpi tests/launch/mpi_answers.c 2 262144 LIBRARIES PkgConfig::ompi)
target_compile_definitions(guest_provider PRIVATE PROVIDER_FOLDER="$<TARGET_FILE_DIR:orrery-fi>")
add_dependencies(guest_provider orrery-fi)
add_dependencies(guest_mpi orrery-mpi)
