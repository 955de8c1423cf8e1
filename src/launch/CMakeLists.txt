pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)
orrery_layer(launch orrery_bootstrap orrery_rank orrery_team PkgConfig::hwloc)
target_link_libraries(orrery_launch PRIVATE open_mpi_build)
