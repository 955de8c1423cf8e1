find_package(CLI11 REQUIRED)

orrery_tests(collective orrery_collective)

# The simulation runs on the schedules as they are, and on a copy with bugs planted in it.
add_library(collective_simulation OBJECT sim/main.cpp sim/member.cpp sim/network.cpp sim/trial.cpp
                                         sim/workload.cpp)
target_include_directories(collective_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(collective_simulation PUBLIC orrery_collective PRIVATE CLI11::CLI11)
include(sim/PlantedBugs.cmake)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_executable(simulate_collectives)
add_executable(simulate_collectives_with_bugs ${sources_with_shortcuts})
target_link_libraries(simulate_collectives PRIVATE collective_simulation)
target_link_libraries(simulate_collectives_with_bugs PRIVATE collective_simulation)

set(seeds 1440)
if(ORRERY_SANITIZERS)
  set(seeds 240)
endif()
add_test(NAME CollectiveSimulation.Seeds COMMAND simulate_collectives --seeds ${seeds})
set_tests_properties(CollectiveSimulation.Seeds PROPERTIES LABELS sim)
if(ORRERY_SANITIZERS)
  return()
endif()
# These seeds have each kind once, and each fault three times.
add_test(NAME CollectiveSimulation.FiveHundredMachines
         COMMAND simulate_collectives --seeds 12 --stride 13 --machines 500)
set_tests_properties(CollectiveSimulation.FiveHundredMachines PROPERTIES LABELS sim)
foreach(bug IN LISTS shortcuts)
  add_test(NAME CollectiveSimulation.Catches.${bug} COMMAND simulate_collectives_with_bugs --seeds 200000 --bug ${bug}
                                                            ${seeds_of_${bug}})
  set_tests_properties(CollectiveSimulation.Catches.${bug} PROPERTIES LABELS sim PASS_REGULAR_EXPRESSION
                                                                      "${symptom_of_${bug}}")
endforeach()
