add_subdirectory(collective)
add_subdirectory(laggards)
add_subdirectory(match)
orrery_layer(core orrery_laggards orrery_match absl::btree)
