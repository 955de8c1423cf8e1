# For the guest of `make verbs`.
add_executable(verbs_ranks verbs_ranks.cpp)
target_link_libraries(verbs_ranks PRIVATE orrery)
set_target_properties(verbs_ranks PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
