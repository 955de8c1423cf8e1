orrery_layer(net orrery_os orrery_ipc absl::flat_hash_map absl::flat_hash_set)

# Only the headers of verbs are needed, as the libraries are loaded on demand.
pkg_check_modules(verbs librdmacm libibverbs>=1.11)
if(verbs_FOUND)
  target_compile_definitions(orrery_net PRIVATE ORRERY_WITH_VERBS)
endif()
