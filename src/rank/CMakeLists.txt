orrery_layer(rank orrery_bootstrap orrery_os orrery_ipc orrery_bypass orrery_collective)
target_compile_options(orrery_rank PRIVATE -fno-semantic-interposition)
# g++ 12 warns falsely about an empty node handle in `Runs::assign`.
set_source_files_properties(session/peer_log.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)

# What applications link: the layer's objects, with nothing exported but the public headers' names.
# It is never unloaded, as a thread of its own may be running in it.
add_library(orrery SHARED $<TARGET_OBJECTS:orrery_rank>)
target_include_directories(orrery INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
add_library(Orrery::orrery ALIAS orrery)
add_dependencies(orrery orrery-agent)
target_compile_features(orrery INTERFACE cxx_std_20)
target_link_libraries(orrery PUBLIC tl::expected PRIVATE orrery_bootstrap orrery_os orrery_ipc orrery_bypass orrery_collective)
target_link_options(orrery PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--as-needed LINKER:-Bsymbolic-functions LINKER:-z,nodelete)
set_target_properties(orrery PROPERTIES VERSION ${PROJECT_VERSION}
                                        SOVERSION ${PROJECT_VERSION_MAJOR}
                                        LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
