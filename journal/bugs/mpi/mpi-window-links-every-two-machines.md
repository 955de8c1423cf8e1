# An MPI window links every two machines

**How it showed.** In a job of over 64 machines, making one MPI window links every machine to every other, though no rank accesses it. So does MPI_Dist_graph_create of a plain ring. Those are posts, so the leases never lapse. Among 4,000 ranks each window costs 32 million messages, and leaves 499 leases at each agent for good.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/osc/conference.cpp, `Conference::start_trade`: each of the two or four steps sends from every member to every other. src/mpi/pml/topologies.cpp hands out a graph's edges by all-to-alls.

**Fix.** [Windows are mended](mpi-first-window-fails-among-70-machines.md): among 70 machines one takes a machine from 8 links to 15. A graph still takes it to 69, and no fix for that has been tried. It needs a sparse exchange of the edges.

**Test.** The case of this name, which is marked as open.
