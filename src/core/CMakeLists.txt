orrery_layer(core orrery_wire absl::flat_hash_map absl::flat_hash_set)
