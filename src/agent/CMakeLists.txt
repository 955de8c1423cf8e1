pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
orrery_layer(agent orrery_core orrery_os orrery_ipc PkgConfig::xxhash)

add_executable(orrery-agent main.cpp)
target_link_libraries(orrery-agent PRIVATE orrery_agent)
