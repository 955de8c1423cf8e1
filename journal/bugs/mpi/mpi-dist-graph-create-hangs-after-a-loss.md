# MPI_Dist_graph_create spun for ever after a loss

**How it showed.** Four ranks called it in a loop over Orrery, and one was killed. In about half of the jobs a survivor never returned.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI receives until it has all its edges, and ignores the receive's error. Given hints, both this call and `MPI_Dist_graph_create_adjacent` also ignore the failure of a duplicate, and go on with `MPI_COMM_NULL`.

**Fix.** Both are Orrery's own, in `src/mpi/pml/topologies.cpp`. The edges travel in collectives on the parent, which fail at every member. Neighbours are now in the order of the ranks that described them.

**Cost.** Two more of Open MPI's functions are redirected. Four all-to-all exchanges take the place of one reduction and a message for each neighbour. That was not timed.

**Test.** `tests/cases/mpi-dist-graph-create-hangs-after-a-loss`, and `MpiCorner` with `topologies`.
