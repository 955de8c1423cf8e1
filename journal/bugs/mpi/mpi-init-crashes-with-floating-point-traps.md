# MPI: init crashes with floating point traps

**How it showed.** An MPI program that traps floating-point exceptions, such as any built with `gfortran -ffpe-trap=invalid,zero`, dies of SIGFPE inside MPI_Init under `orrery run`, on both transports. It runs under mpirun. Without traps the flags stay raised, so each rank of a Fortran program that ends with STOP prints that IEEE_INVALID_FLAG and IEEE_DIVIDE_BY_ZERO are signalling.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** Since d2c4421e the launcher gives ranks the topology only as XML (PMIX_HWLOC_XML_V2 in src/launch/mpi/pmix_server.cpp). hwloc reads that with its libxml2 plugin, and xmlXPathInit of libxml2 2.9 makes its NaN and infinities by dividing by zero. mpirun's ranks parse no XML.

**Fix.** None has been tried. The finder's idea: Set HWLOC_LIBXML_IMPORT=0 for the ranks unless the user has chosen, or share the topology in memory as mpirun does.

**Test.** The case of this name, which is marked as open.
