# `orrery status` blames a rank that waits in an MPI window

**How it showed.** A rank waits in MPI_Win_fence for a member that has not entered it, or for a window's lock that another rank holds. `orrery status` lists no wait of that rank, and names it as the straggler: "Look at rank 1 ... It has nothing posted, and holds up rank 0". The deadlock is not reported.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** A window waits on its own state, with no request that names the peer, and `find_stragglers` takes an awaited rank with no operations for one that computes.

**Fix.** A fence, `MPI_Win_free`, `MPI_Win_start`, `MPI_Win_wait` or a lock that has waited for 128 turns posts a probe that no message matches, and `orrery status` lists that. It names the awaited member. A lock names any rank, since naming its target would blame that for what a third rank holds.

**Cost.** One probe for a wait of over about 0.1 s.

**Test.** The case of this name.
