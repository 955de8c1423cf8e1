# An MPI window links every two machines

**How it showed.** In a job of over 64 machines, making one MPI window links every machine to every other, though no rank accesses it. So does MPI_Dist_graph_create of a plain ring. Those are posts, so the leases never lapse. Among 4,000 ranks each window costs 32 million messages, and leaves 499 leases at each agent for good.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/osc/conference.cpp, `Conference::start_trade`: each of the two or four steps sends from every member to every other. src/mpi/pml/topologies.cpp hands out a graph's edges by all-to-alls.

**Fix.** [Windows were mended first](mpi-first-window-fails-among-70-machines.md): among 70 machines one takes a machine from 8 links to 15.
Over 64 members, a graph's edges now pass by all of them in short reductions, and each keeps its own. A ring then adds no link to the 8, where it took a machine to 69. Routing each edge along the binomial graph would move fewer bytes, but on Open MPI's own transports only collectives are watched for losses.
A graph with over 128 edges for each member [is routed](mpi-dense-graph-links-every-two-machines.md).

**Cost.** One reduction for every 341 edges of the graph.

**Test.** The case of this name.
