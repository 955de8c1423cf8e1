find_package(CLI11 REQUIRED)

# The simulation runs on the protocol as it is, and on a copy with shortcuts planted in it.
add_library(team_simulation OBJECT sim/checker.cpp sim/faults.cpp sim/meter.cpp sim/process.cpp
                                   sim/speeds.cpp sim/world.cpp sim/main.cpp)
target_include_directories(team_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(team_simulation PRIVATE orrery_team_protocol CLI11::CLI11)
include(sim/Shortcuts.cmake)
add_executable(simulate_team)
add_executable(simulate_team_with_shortcuts ${sources_with_shortcuts})
foreach(program simulate_team simulate_team_with_shortcuts)
  target_link_libraries(${program} PRIVATE team_simulation orrery_team_protocol)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

add_test(NAME TeamSimulation.Seeds COMMAND simulate_team --seeds 1000 --most-machines 100)
add_test(NAME TeamSimulation.ThreeLevels COMMAND simulate_team --seeds 1 --machines 1100)
add_test(NAME TeamSimulation.Recurring COMMAND simulate_team --recurring --seeds 300 --most-machines 8)
add_test(NAME TeamSimulation.LateHello COMMAND simulate_team --recurring --first 14230 --most-machines 8)
add_test(NAME TeamSimulation.StaleSuspicion COMMAND simulate_team --machines 2 --first 2005026)
add_test(NAME TeamSimulation.Kills COMMAND simulate_team --kills --seeds 200 --most-machines 8)
add_test(NAME TeamSimulation.Speakers COMMAND simulate_team --speakers --seeds 500 --most-machines 20)
add_test(NAME TeamSimulation.Costs COMMAND simulate_team --costs --machines 70 --ranks 32)
add_test(NAME TeamSimulation.Duels COMMAND simulate_team --duels --seeds 2000 --most-machines 8)
add_test(NAME TeamSimulation.Acceptors COMMAND simulate_team --acceptors --seeds 500 --most-machines 8)
add_test(NAME TeamSimulation.Slow COMMAND simulate_team --slow --seeds 300 --most-machines 20)
add_test(NAME TeamSimulation.CostsOfAChange COMMAND simulate_team --slow --costs --machines 70 --ranks 4)
set_tests_properties(TeamSimulation.Acceptors TeamSimulation.Slow TeamSimulation.CostsOfAChange PROPERTIES LABELS sim)
set_tests_properties(TeamSimulation.Speakers TeamSimulation.Costs TeamSimulation.Duels
                     TeamSimulation.StaleSuspicion PROPERTIES LABELS sim)
set_tests_properties(TeamSimulation.Seeds TeamSimulation.ThreeLevels TeamSimulation.Recurring
                     TeamSimulation.LateHello TeamSimulation.Kills PROPERTIES LABELS sim)
foreach(shortcut IN LISTS shortcuts)
  if(NOT DEFINED options_of_${shortcut})
    set(options_of_${shortcut} --most-violations 4)
  endif()
  add_test(NAME TeamSimulation.Catches.${shortcut}
           COMMAND simulate_team_with_shortcuts --seeds 20000 --most-machines 8
                   --shortcut ${shortcut} ${options_of_${shortcut}})
  set_tests_properties(TeamSimulation.Catches.${shortcut} PROPERTIES LABELS sim
                       PASS_REGULAR_EXPRESSION "${symptom_of_${shortcut}}")
endforeach()

add_executable(team_ranks team_ranks.cpp)
add_executable(team_ranks_in_c team_ranks.c)
add_executable(stale_generation stale_generation.c)
add_executable(disk_ranks team_ranks.cpp faulty_disk.cpp)
set_target_properties(disk_ranks PROPERTIES ENABLE_EXPORTS ON)
foreach(program team_ranks team_ranks_in_c stale_generation disk_ranks)
  target_link_libraries(${program} PRIVATE orrery fmt::fmt-header-only)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

foreach(kind Resuming BadFolders BadDisks Signals Kills StaleWriters PowerCuts)
  add_test(NAME CheckpointFolder.${kind}
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/folder_test.py ${kind})
  set_tests_properties(CheckpointFolder.${kind} PROPERTIES LABELS team
                       ENVIRONMENT_MODIFICATION BUILD=set:${PROJECT_BINARY_DIR})
endforeach()

orrery_tests(team orrery orrery_team_protocol test_commands)
target_compile_definitions(team_test PRIVATE SOURCES="${PROJECT_SOURCE_DIR}"
                                             TEAM_RANKS="$<TARGET_FILE:team_ranks>"
                                             TEAM_RANKS_IN_C="$<TARGET_FILE:team_ranks_in_c>"
                                             STALE_GENERATION="$<TARGET_FILE:stale_generation>")
add_dependencies(team_test team_ranks team_ranks_in_c stale_generation)
# g++ 12 warns falsely inside <regex> under the address sanitizer.
target_compile_options(team_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
