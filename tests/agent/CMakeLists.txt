add_executable(steady_ranks steady_ranks.cpp)
target_link_libraries(steady_ranks PRIVATE orrery fmt::fmt-header-only)

add_executable(one_transfer one_transfer.cpp)
target_link_libraries(one_transfer PRIVATE orrery fmt::fmt-header-only)

add_executable(busy_rank evening/busy_rank.cpp)
target_link_libraries(busy_rank PRIVATE orrery fmt::fmt-header-only)

add_executable(damaged_agent damage.cpp ${PROJECT_SOURCE_DIR}/src/agent/main.cpp)
target_link_libraries(damaged_agent PRIVATE orrery_agent)
target_link_options(damaged_agent PRIVATE LINKER:--wrap=recv,--wrap=recvmsg,--wrap=splice)

set_target_properties(steady_ranks one_transfer busy_rank damaged_agent
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

orrery_tests(agent orrery_agent orrery_rank test_commands)
target_compile_definitions(agent_test PRIVATE STEADY_RANKS="$<TARGET_FILE:steady_ranks>"
                                              ONE_TRANSFER="$<TARGET_FILE:one_transfer>"
                                              BUSY_RANK="$<TARGET_FILE:busy_rank>"
                                              DAMAGED_AGENT="$<TARGET_FILE:damaged_agent>")
add_dependencies(agent_test steady_ranks one_transfer busy_rank damaged_agent)

add_executable(slow_memory_agent slow_memory.cpp ${PROJECT_SOURCE_DIR}/src/agent/main.cpp)
target_link_libraries(slow_memory_agent PRIVATE orrery_agent)
target_link_options(slow_memory_agent PRIVATE LINKER:--wrap=process_vm_readv,--wrap=process_vm_writev)
set_target_properties(slow_memory_agent PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
