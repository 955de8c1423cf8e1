orrery_tests(rank orrery_rank)

# One program, which every rank of a real job runs. Its cases go by in step on all of them.
file(GLOB sources CONFIGURE_DEPENDS conformance/*.cpp)
add_executable(rank_conformance ${sources})
set_target_properties(rank_conformance PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${PROJECT_BINARY_DIR}/tests)
target_include_directories(rank_conformance PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rank_conformance PRIVATE orrery GTest::gmock Threads::Threads)

# conformance(NAME FILTER [LAUNCH options...] [SETTINGS variables...] [UNDER command...]
# [RANKS_UNDER command...]). Without LAUNCH, the program is started alone. Only a job that names its
# cores is pinned, or jobs that run side by side would spin on the same ones.
function(conformance name filter)
  cmake_parse_arguments(PARSE_ARGV 2 job "" "" "LAUNCH;SETTINGS;UNDER;RANKS_UNDER")
  if(NOT "--cores-per-machine" IN_LIST job_LAUNCH)
    set(binding --bind none)
  endif()
  if(job_LAUNCH)
    set(launcher $<TARGET_FILE:orrery_command> run ${binding} ${job_LAUNCH} --)
  endif()
  add_test(NAME conformance.${name} COMMAND ${job_UNDER} ${launcher} ${job_RANKS_UNDER}
                                            $<TARGET_FILE:rank_conformance> --gtest_filter=${filter})
  set_tests_properties(conformance.${name} PROPERTIES LABELS rank TIMEOUT 300
                                                      ENVIRONMENT "${job_SETTINGS}")
endfunction()

# full_conformance(NAME FILTER MACHINES RANKS [options...]). With a rank on every core, the agent
# works on theirs, and in batches. These jobs are pinned, and so run alone.
cmake_host_system_information(RESULT cores QUERY NUMBER_OF_LOGICAL_CORES)
function(full_conformance name filter machines ranks)
  math(EXPR needed "${machines} * ${ranks}")
  if(cores GREATER_EQUAL needed)
    conformance(full.${name} ${filter} LAUNCH --machines ${machines} --ranks-per-machine ${ranks}
                --cores-per-machine ${ranks} ${ARGN})
    set_tests_properties(conformance.full.${name} PROPERTIES RUN_SERIAL ON)
  endif()
endfunction()

# fault_conformance(NAME FILTER MACHINES RANKS): with spare cores, and with a rank on every core. The
# presets are tested side by side and would be pinned to the same cores, so only one does the latter.
function(fault_conformance name filter machines ranks)
  conformance(${name} ${filter} LAUNCH --machines ${machines} --ranks-per-machine ${ranks} --on-failure continue)
  if(NOT ORRERY_SANITIZERS)
    full_conformance(${name} ${filter} ${machines} ${ranks} --on-failure continue)
  endif()
endfunction()

set(self --machines 1 --ranks-per-machine 1)
set(one_machine --machines 1 --ranks-per-machine 3)
set(network --machines 3 --ranks-per-machine 1)

set(usual -Engines*:Fault*:Flooded*:Huge*:Large*:Many*:Segments*:Staging*Little)
if(ORRERY_SANITIZERS)
  # They check each block of a strided buffer by itself, so they see those under one setting only.
  set(strided Strided*:Progress.Strided*:Progress.Listed*)
  string(APPEND usual :${strided})
  foreach(transport one_machine network)
    conformance(${transport}.strided ${strided} LAUNCH ${${transport}})
  endforeach()
endif()
foreach(transport self one_machine network)
  set(launch LAUNCH ${${transport}})
  conformance(${transport} ${usual} ${launch})
  # The sanitizers are slow, so they see the other settings over one transport only.
  if(ORRERY_SANITIZERS AND NOT transport STREQUAL "network")
    continue()
  endif()
  foreach(protocol eager pull pipeline)
    conformance(${transport}.${protocol} ${usual} ${launch} SETTINGS ORRERY_PROTOCOL=${protocol})
  endforeach()
  conformance(${transport}.no_cross_memory ${usual} ${launch} SETTINGS ORRERY_CROSS_MEMORY=off)
  conformance(${transport}.no_budgets ${usual} ${launch} SETTINGS ORRERY_UNEXPECTED_BYTES=0
              ORRERY_PINNED_BYTES=0)
endforeach()

# The agents are not told here. They find out that the kernel refuses them.
add_executable(deny_calls deny_calls.cpp)
set_target_properties(deny_calls PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
set(deny $<TARGET_FILE:deny_calls>)
foreach(transport one_machine network)
  conformance(${transport}.seccomp ${usual} LAUNCH ${${transport}} UNDER ${deny}
              process_vm_readv,process_vm_writev)
endforeach()

# The launcher and a program that runs alone both say what an old kernel lacks.
add_test(NAME OldKernel.Launcher COMMAND deny_calls pidfd_open $<TARGET_FILE:orrery_command> run -- true)
add_test(NAME OldKernel.Join COMMAND deny_calls pidfd_open $<TARGET_FILE:hello>)
set_tests_properties(OldKernel.Launcher OldKernel.Join
                     PROPERTIES LABELS rank PASS_REGULAR_EXPRESSION "needs Linux 5.3")

# Large transfers fall back to copying, whichever process is refused a zero-copy call.
set(large Messages.ArriveExactly*:OneSided.ReadsAndWritesReachHeap*)
foreach(call splice vmsplice)
  set(agent ${CMAKE_CURRENT_BINARY_DIR}/agent_without_${call})
  file(GENERATE OUTPUT ${agent}
       CONTENT "#!/bin/sh\nexec '${deny}' ${call} '$<TARGET_FILE:orrery-agent>' \"$@\"\n"
       FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE)
  conformance(no_${call}.agents ${large} LAUNCH ${network} SETTINGS ORRERY_AGENT=${agent})
  conformance(no_${call}.ranks ${large} LAUNCH ${network} RANKS_UNDER ${deny} ${call})
  conformance(no_${call}.job ${large} LAUNCH ${network} UNDER ${deny} ${call})
endforeach()

conformance(profile ${usual} LAUNCH ${network} --network ethernet-10)
conformance(no_checksum ${usual} LAUNCH ${network} SETTINGS ORRERY_CHECKSUM=off)
# Every thirtieth copy is held up. The bursts would take a minute.
foreach(transport one_machine network)
  conformance(${transport}.slow_memory OneSided*:Matching*:Strided.A*:Messages.ArriveExactly* LAUNCH ${${transport}}
              SETTINGS ORRERY_AGENT=$<TARGET_FILE:slow_memory_agent>)
endforeach()
conformance(alone Groups*:Endpoints*:BadInput*:OneSided*)
conformance(polling Messages.Bursts*:Waiting* LAUNCH --machines 2 --ranks-per-machine 1 --poll)
foreach(machines 1 2)
  full_conformance(${machines} -Engines*:Fault*:Flooded*:Huge*:Large*:Many*:Segments* ${machines} 2)
endforeach()
if(NOT ORRERY_SANITIZERS)
  full_conformance(segments Segments* 1 5)
  conformance(segments.many Segments.RoundSums* LAUNCH --machines 1 --ranks-per-machine 72)
endif()
conformance(polling.blocks Staging*None:Messages.ArriveExactly* LAUNCH --machines 2 --ranks-per-machine 2 --poll)
conformance(polling.unchecked_blocks Staging*None:Messages.ArriveExactly* LAUNCH --machines 2 --ranks-per-machine 2 --poll
            SETTINGS ${unchecked})
# Alone, since a user may have only so many large pipes, and a rank without them has no courier.
conformance(couriers Staging*Little LAUNCH ${network})
conformance(couriers.no_checksum Staging*Little LAUNCH ${network} SETTINGS ORRERY_CHECKSUM=off)
set_tests_properties(conformance.couriers conformance.couriers.no_checksum PROPERTIES RUN_SERIAL ON)
conformance(no_couriers ${usual} LAUNCH ${network} SETTINGS ORRERY_COURIERS=off)
# It has a job of its own, since the agents stage all slices for a while afterwards.
conformance(faulty_program FaultyProgram* LAUNCH ${network} --poll)
conformance(flooded Flooded* LAUNCH ${network} SETTINGS ORRERY_ENVELOPE_LIMIT=16)
conformance(many_operations.one_machine Many* LAUNCH --machines 1 --ranks-per-machine 2)
conformance(many_operations.network Many* LAUNCH --machines 2 --ranks-per-machine 1)
conformance(segments Segments* LAUNCH --machines 1 --ranks-per-machine 5)
foreach(fault Death Leave Stop)
  fault_conformance(segments.${fault} FaultInSegment.${fault} 1 3)
endforeach()
# With two engines in each agent, so that some neighbours have the same one and some don't.
set(engines SETTINGS ORRERY_ENGINES=2)
conformance(engines ${usual} LAUNCH --machines 2 --ranks-per-machine 3 ${engines})
# The one that counts bytes has a job of its own, as another engine's counts are up to a tick old.
conformance(engines.segments Segments*-*.BlocksOf* LAUNCH --machines 1 --ranks-per-machine 5 ${engines})
conformance(engines.segment_blocks Segments.BlocksOf* LAUNCH --machines 1 --ranks-per-machine 5 ${engines})
conformance(engines.machine Engines.* LAUNCH --machines 2 --ranks-per-machine 2 ${engines}
            ORRERY_PINNED_BYTES=16M ORRERY_ENVELOPE_LIMIT=1024 ORRERY_DIRECT_CONNECTIONS=off)
conformance(engines.stripes EnginesOfPair*:Stripes* LAUNCH --machines 1 --ranks-per-machine 2 ${engines})
foreach(fault Sender Receiver)
  conformance(engines.stripes.${fault} FaultOfStripes.Lost${fault} LAUNCH --machines 1 --ranks-per-machine 2
              --on-failure continue ${engines})
endforeach()
foreach(fault DeadReceiver NoSend DyingSender)
  conformance(engines.pair.${fault} FaultOfPair.${fault}* LAUNCH ${one_machine} --on-failure continue
              SETTINGS ORRERY_ENGINES=3)
endforeach()
conformance(engines.KilledAgent Fault.KilledAgent* LAUNCH --machines 2 --ranks-per-machine 2
            --on-failure continue ${engines})
conformance(engines.RestartedRank Fault.RestartedRank* LAUNCH --machines 2 --ranks-per-machine 2
            --on-failure restart --restarts-per-minute 1 ${engines})
conformance(nine_ranks Collectives*:Groups* LAUNCH --machines 3 --ranks-per-machine 3)
if(NOT ORRERY_SANITIZERS)
  # Enough machines for two rounds of teams, and for some without a place.
  conformance(many_machines Collectives*Bits:Collectives*Fail* LAUNCH --machines 17 --ranks-per-machine 2)
  conformance(huge Huge* LAUNCH --machines 2 --ranks-per-machine 1)
endif()

# Each of these leaves its job damaged, and so has one to itself.
foreach(fault DeadMember AnExitingRank AnExitAfter KilledAgent StoppedAgent PausedAgent SilentMachine LocalReadsEndAtAWithdrawal
              LocalReadsEndWithTheirOwner LocalReadsEndWithTheAgent FurtherEndpoints FlushReports
              GroupsOfOneContext AFailureOutlives StartedCollectives)
  fault_conformance(fault.${fault} Fault.${fault}* 2 2)
endforeach()
foreach(fault DeadReceiver NoSend DyingSender Blocks Offers StoppedEnd Scribbler)
  fault_conformance(fault.pair.${fault} FaultOfPair.${fault}* 1 3)
endforeach()
foreach(fault Sender Receiver Agent)
  fault_conformance(fault.stripes.${fault} FaultOfStripes.Lost${fault} 1 2)
endforeach()
conformance(fault.pair.DeadReceiver.late_watchdog FaultOfPair.DeadReceiver* LAUNCH ${one_machine}
            --on-failure continue SETTINGS LATE_THREAD=orrery-keeper)
foreach(fault Death LostAgent Pauses)
  fault_conformance(fault.Strided${fault} FaultInStrided.${fault}* 2 2)
endforeach()
foreach(fault PausedAgents Held Damage Reset Cut LastBarrier LongSteps StoppedSender StoppedReceiver DyingPeer Leave LongStop Shortage)
  fault_conformance(fault.direct.${fault} FaultOfDirect.${fault}* 2 1)
endforeach()
foreach(call AProbe AClaim ACancel)
  conformance(fault.backlog.${call} FaultWithBacklog.${call}* LAUNCH --machines 1 --ranks-per-machine 2)
endforeach()
conformance(fault.backlog.AProbe.network FaultWithBacklog.AProbe* LAUNCH --machines 2 --ranks-per-machine 1)
# A rank that polls looks at its channel without the lock, while the keeper replaces it.
conformance(fault.KilledAgent.polling Fault.KilledAgent* LAUNCH --machines 2 --ranks-per-machine 2
            --on-failure continue --poll)
conformance(fault.RestartedRank Fault.RestartedRank* LAUNCH --machines 2 --ranks-per-machine 2
            --on-failure restart --restarts-per-minute 1)
conformance(fault.ALeaversSuccessor Fault.ALeaversSuccessor* LAUNCH --machines 2 --ranks-per-machine 2
            --on-failure restart)
conformance(fault.ALossBreaksADroppedGroup Fault.ALossBreaksADroppedGroup* LAUNCH --machines 2
            --ranks-per-machine 2 --on-failure restart)
# Alone, since they hold messages to their deadline.
foreach(case OfADeadRank BeingFreed ArenaIsMappedOnce)
  conformance(large_allocation.${case} LargeAllocation.${case}* LAUNCH --machines 1
              --ranks-per-machine 2 --on-failure continue)
  set_tests_properties(conformance.large_allocation.${case} PROPERTIES RUN_SERIAL ON)
endforeach()

add_executable(rank_short_of_memory short_of_memory.cpp scarce_heap.cpp)
target_include_directories(rank_short_of_memory PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(rank_short_of_memory PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                      ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_short_of_memory PRIVATE orrery)
add_test(NAME short_of_memory COMMAND orrery_command run --bind none ${network} --on-failure continue --
                                      $<TARGET_FILE:rank_short_of_memory>)
set_tests_properties(short_of_memory PROPERTIES LABELS rank TIMEOUT 120)

add_executable(rank_records_without_heap records_without_heap.cpp scarce_heap.cpp)
target_include_directories(rank_records_without_heap PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(rank_records_without_heap PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_records_without_heap PRIVATE orrery_rank GTest::gtest_main)
add_test(NAME records_without_heap COMMAND rank_records_without_heap)
set_tests_properties(records_without_heap PROPERTIES LABELS rank TIMEOUT 120)

# Every kind of request against every event.
add_executable(rank_requests requests/events.cpp requests/kinds.cpp requests/short_cuts.cpp conformance/harness.cpp scarce_heap.cpp)
set_target_properties(rank_requests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(rank_requests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rank_requests PRIVATE orrery GTest::gmock Threads::Threads)
foreach(machines 1 2)
  math(EXPR ranks "2 / ${machines}")
  foreach(part EveryRequest EveryStarvedRequest FaultOfEveryRequest.LostPeer FaultOfEveryRequest.ReplacedAgent
               EveryShortCut FaultOfEveryShortCut)
    # The launcher goes on after a failure, so the harness's words decide.
    add_test(NAME requests.${machines}.${part}
             COMMAND orrery_command run --bind none --machines ${machines} --ranks-per-machine ${ranks}
                     --on-failure continue -- $<TARGET_FILE:rank_requests> --gtest_filter=${part}*)
    set_tests_properties(requests.${machines}.${part}
                         PROPERTIES LABELS rank TIMEOUT 300 PASS_REGULAR_EXPRESSION PASSED
                                    FAIL_REGULAR_EXPRESSION "rank [01] failed [A-Z]|Sanitizer|runtime error|by SIG[^K]")
  endforeach()
endforeach()

add_executable(rank_starved_receiver starved_receiver.cpp scarce_heap.cpp)
target_include_directories(rank_starved_receiver PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(rank_starved_receiver PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_starved_receiver PRIVATE orrery)
add_test(NAME starved_receiver COMMAND orrery_command run --bind none --machines 2 --ranks-per-machine 2 --
                                       $<TARGET_FILE:rank_starved_receiver>)
set_tests_properties(starved_receiver PROPERTIES LABELS rank TIMEOUT 300)

# It calls what the library doesn't export. A restart after a failed check must not pass for success.
add_executable(rank_late_step late_step.cpp)
set_target_properties(rank_late_step PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_late_step PRIVATE orrery_rank)
add_test(NAME late_step COMMAND orrery_command run --bind none --machines 2 --ranks-per-machine 1 --on-failure
                                restart --restarts-per-minute 1 -- $<TARGET_FILE:rank_late_step>)
set_tests_properties(late_step PROPERTIES LABELS rank TIMEOUT 120 FAIL_REGULAR_EXPRESSION FAILED)

add_executable(rank_tasks tasks.cpp)
set_target_properties(rank_tasks PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_tasks PRIVATE orrery_rank GTest::gtest_main)
add_test(NAME tasks COMMAND orrery_command run --bind none ${self} -- $<TARGET_FILE:rank_tasks>)
set_tests_properties(tasks PROPERTIES LABELS rank TIMEOUT 120)

add_executable(rank_failed_checks failed_checks.cpp)
set_target_properties(rank_failed_checks PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rank_failed_checks PRIVATE orrery_rank GTest::gtest_main)
add_test(NAME failed_checks COMMAND orrery_command run --bind none --machines 2 --ranks-per-machine 1 --
                                    $<TARGET_FILE:rank_failed_checks>)
set_tests_properties(failed_checks PROPERTIES LABELS rank TIMEOUT 120)

add_executable(rank_c_interface c_interface.c)
set_target_properties(rank_c_interface PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${PROJECT_BINARY_DIR}/tests)
target_compile_options(rank_c_interface PRIVATE -Wpedantic)
target_link_libraries(rank_c_interface PRIVATE orrery)
add_test(NAME c_interface.alone COMMAND rank_c_interface)
add_test(NAME c_interface.network COMMAND orrery_command run --bind none ${network} --
                                          $<TARGET_FILE:rank_c_interface>)
add_test(NAME c_interface.events COMMAND orrery_command run --bind none ${network} --on-failure continue --
                                         $<TARGET_FILE:rank_c_interface> lose-a-rank)
set_tests_properties(c_interface.alone c_interface.network c_interface.events
                     PROPERTIES LABELS rank TIMEOUT 120)
