# A wrong count of 0 shifts the nonblocking collectives of an intercommunicator

**How it showed.** If one member wrongly gives a nonblocking collective on an intercommunicator a count of 0, its next call completes the others' earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** The messages of nonblocking collectives don't say which call they belong to.

**Fix.** None yet. [A roll call](mpi-count-of-0-at-one-member-shifts-later-collectives.md) needs all members, but one that gives `MPI_PROC_NULL` can't know that the call is empty. A stamp is taken when a message is posted, which here may be several calls later. It would have to be kept in the schedule, and that has not been tried.

**Test.** The case of this name, which is expected to fail.
