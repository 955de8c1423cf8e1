# A dense graph linked every two machines

**How it showed.** Among 70 machines, `MPI_Dist_graph_create` with 130 edges for each rank left each machine with 69 links. Among thousands, the use of such a graph would need far fewer.

**Found by.** The work on [the links of a graph](mpi-window-links-every-two-machines.md), by a model.

**Cause.** Above 128 edges for each member, the edges were handed out by all-to-alls, as showing all of them to everybody takes too long.

**Fix.** Over Orrery each edge goes to its two ends by steps of powers of two. A step is two sparse all-to-alls, so a loss fails it at every member. Each machine then has 15 links. Open MPI's own transports keep the all-to-alls.

**Cost.** An edge is sent up to log n times, and takes 24 B. The time was not measured.

**Test.** The case of this name.
