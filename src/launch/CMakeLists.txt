pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)
orrery_layer(launch orrery_bootstrap PkgConfig::hwloc)
set_source_files_properties(mpi/components.cpp PROPERTIES COMPILE_DEFINITIONS
                            ORRERY_OPEN_MPI_VERSION="${ompi_VERSION}")
