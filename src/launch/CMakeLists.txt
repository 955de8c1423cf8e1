pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)
orrery_layer(launch orrery_bootstrap orrery_rank orrery_team PkgConfig::hwloc)
target_link_libraries(orrery_launch PRIVATE open_mpi_build)
# g++ 12 warns falsely inside <regex> under the address sanitizer.
set_source_files_properties(hosts/host_list.cpp hosts/remote_shell.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
