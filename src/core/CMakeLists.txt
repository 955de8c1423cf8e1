add_subdirectory(collective)
orrery_layer(core orrery_wire absl::btree absl::function_ref absl::flat_hash_map absl::flat_hash_set)
