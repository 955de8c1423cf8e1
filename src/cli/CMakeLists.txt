find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(TOML_INCLUDE_DIR toml++/toml.h REQUIRED)
orrery_layer(cli orrery_launch orrery_core orrery_rank CLI11::CLI11 nlohmann_json::nlohmann_json)
# Only as headers can toml++ return its errors, rather than throw them.
target_include_directories(orrery_cli SYSTEM PRIVATE ${TOML_INCLUDE_DIR})
target_compile_definitions(orrery_cli PRIVATE TOML_EXCEPTIONS=0 TOML_ENABLE_FORMATTERS=0)

# The target name `orrery` belongs to the library.
add_executable(orrery_command main.cpp)
set_target_properties(orrery_command PROPERTIES OUTPUT_NAME orrery)
target_compile_definitions(orrery_command PRIVATE ORRERY_VERSION="${PROJECT_VERSION}")
target_link_libraries(orrery_command PRIVATE orrery_cli)
install(TARGETS orrery_command)
if(ORRERY_WITH_OPEN_MPI)
  add_dependencies(orrery_command orrery-mpi)
endif()
