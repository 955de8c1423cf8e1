# MPI was told less of its host than under mpirun

**How it showed.** Side by side with `mpirun`, `MPI_Comm_split_type` put each bound rank alone on its socket, NUMA node and cache. `MPI_INFO_ENV` lacked four keys.

**Cause.** The launcher gave PMIx no locality strings, and left out the variables for those keys.

**Fix.** It gives both.

**Cost.** A machine whose ranks are bound loads the topology once more.

**Test.** `tests/cases/mpi/mpi-is-told-less-of-its-host-than-under-mpirun`.
