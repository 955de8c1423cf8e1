# A null neighbour was taken for a loss

**How it showed.** The ends of a line gave `MPI_Dist_graph_create_adjacent` `MPI_PROC_NULL` for a neighbour. Over Orrery, `MPI_Neighbor_allgather` then reported a loss there, and the rank between them waited for ever.

**Found by.** A tester of the MPI components, by reading.

**Cause.** MPI wants ranks there, but Open MPI's check lets `MPI_PROC_NULL` pass. Its blocking collectives hand that to the messaging component, which took the refusal of such a rank for a loss.

**Fix.** Such a message ends at once, so its place in the buffer is left alone, as in a Cartesian topology.

The call is not refused, as [`MPI_Dist_graph_create`](mpi-graph-with-a-null-neighbour-crashes.md) is, because a program that uses only the nonblocking collectives on such a graph works under a plain `mpirun`.
On the default path the blocking ones still crash in Open MPI's own component, as they do under `mpirun`.

**Cost.** None.

**Test.** The case of the same name.
