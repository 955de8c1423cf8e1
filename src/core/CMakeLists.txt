orrery_layer(core orrery_wire absl::flat_hash_map absl::flat_hash_set)
# Part of it is linked into the ranks' shared library, and is on the path of every small message.
target_compile_options(orrery_core PRIVATE -fno-semantic-interposition)
