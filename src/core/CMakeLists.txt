add_subdirectory(collective)
add_subdirectory(match)
orrery_layer(core orrery_match absl::btree)
