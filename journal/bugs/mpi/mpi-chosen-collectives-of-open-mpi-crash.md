# Collectives of Open MPI's that the user had chosen crashed

**How it showed.** With `OMPI_MCA_coll_han_priority=100`, plain collectives of six ranks died of SIGSEGV over Orrery, and hung on Open MPI's own transports. There `adapt` at that priority crashed too, and with `libnbc` at 100 `MPI_Comm_split` failed.

**Found by.** A tester of the MPI components, a model. The other two showed when each component's priority was tried.

**Cause.** Orrery's component must be the last to fill in a communicator's table. It asked for a priority of 1,000, but Open MPI cuts that to 100, so another at 100 could come after it. `han` also makes communicators within its collectives, and rewrites the table.

**Fix.** As it starts, the component lowers the priorities of Open MPI's usual components to at most 99, and those of `han` and `adapt` to -1. It changes the parameters themselves, so a file or the tool interface can't undo that before `MPI_Init`. A priority of `INT_MAX` for Orrery's own was tried first, and changed nothing.

**Cost.** `han` and `adapt` can't be chosen. The first was already left out by default, for its wrong answers after a loss.

**Test.** The case of this name.
