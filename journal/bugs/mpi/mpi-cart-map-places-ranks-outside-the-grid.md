# MPI_Cart_map placed ranks outside the grid

**How it showed.** MPI_Cart_map and MPI_Graph_map give ranks 2 and 3 the places 2 and 3 in a topology of two, and not MPI_UNDEFINED. A plain mpirun does so too.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** For a communicator without such a topology, Open MPI's two calls return the caller's rank, and ask no component.

**Why the checks missed it.** None mapped more ranks than the topology had.

**Fix.** Over Orrery both are redirected to Open MPI's own functions for a communicator with a topology, which are right. With `--mpi-transport open-mpi` no call is redirected, so there they stay as under `mpirun`.

**Cost.** A grid with more places than ranks is now refused.

**Test.** The case of this name, and `MpiCommunicators.RanksOutsideATopologyAreMappedToNoPlace`.
