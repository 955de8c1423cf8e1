# `orrery status` blames a rank that waits in an MPI window

**How it showed.** A rank waits in MPI_Win_fence for a member that has not entered it, or for a window's lock that another rank holds. `orrery status` lists no wait of that rank, and names it as the straggler: "Look at rank 1 ... It has nothing posted, and holds up rank 0". The deadlock is not reported.

**Found by.** The independent test of the operator's tools, by a model.

**Likely cause.** A guess: src/mpi/osc waits for fences and locks on its own state, with no request posted that names the peer, and find_stragglers (src/cli/status/diagnosis.cpp) takes any awaited rank with no operations for one that computes.

**Fix.** None has been tried. The finder's idea: Show a window's blocking waits to the agent, with the awaited rank. Probably also MPI_Win_start, MPI_Win_wait and MPI_Win_free.

**Test.** The case of this name, which is marked as open.
