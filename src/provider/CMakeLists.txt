pkg_check_modules(fabric REQUIRED IMPORTED_TARGET GLOBAL libfabric)

# libfabric loads every lib*-fi.so from the folders in FI_PROVIDER_PATH.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(orrery-fi MODULE ${sources})
target_include_directories(orrery-fi PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(orrery-fi PRIVATE orrery orrery_base PkgConfig::fabric)
target_compile_definitions(orrery-fi PRIVATE ORRERY_VERSION_MAJOR=${PROJECT_VERSION_MAJOR}
                                             ORRERY_VERSION_MINOR=${PROJECT_VERSION_MINOR})
# It is never unloaded, as a thread of its own may be running in it.
target_link_options(orrery-fi PRIVATE LINKER:--no-undefined LINKER:-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(orrery-fi PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libfabric
                      INSTALL_RPATH "$ORIGIN/..")
add_dependencies(orrery-fi orrery-agent)
install(TARGETS orrery-fi DESTINATION lib/libfabric)
