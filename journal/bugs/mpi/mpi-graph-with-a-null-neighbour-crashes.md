# A graph with a null neighbour crashed

**How it showed.** `MPI_Dist_graph_create` with an edge to or from `MPI_PROC_NULL` crashed or hung on both paths. Under a plain `mpirun` some such programs survive, and others die of a corrupt heap.

**Found by.** A tester of the client libraries.

**Cause.** MPI wants non-negative ranks there, but Open MPI's check lets `MPI_PROC_NULL` pass. Its own code then uses that as an index, and so did ours.

**Fix.** The members agree whether any of them has such an edge, and all return `MPI_ERR_RANK`. A component for topologies brings that code to the default path, so the launcher now sets `OMPI_MCA_topo=^treematch` instead of `basic`.

Keeping the null neighbour was tried. Open MPI's `MPI_Neighbor_allgather` then crashes on it. Dropping the edge would silently shift the other neighbours' places in a buffer. MPICH aborts such a call too.

**Cost.** One reduction more in each call. A program with such an edge that survives under `mpirun` gets an error.

**Test.** The case of the same name.
