# A wrong count of 0 shifts the nonblocking collectives of an intercommunicator

**How it showed.** If one member wrongly gives a nonblocking collective on an intercommunicator a count of 0, its next call completes the others' earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** The messages of nonblocking collectives don't say which call they belong to.

**Fix.** Between groups an empty call takes all its steps, with empty messages, and a receive that needs data fails for an empty one. Where Open MPI has returned without asking the component, the wrapper asks it.
[A roll call](mpi-count-of-0-at-one-member-shifts-later-collectives.md) can't serve, since a member that gives `MPI_PROC_NULL` doesn't know that the call is empty. A stamp in the schedule would show the mistake only at the next call of the same kind.

**Cost.** An empty call between groups takes as long as a short one. The blocking broadcast and reductions between groups are now Orrery's, since Open MPI's choose their steps by the length.

**Test.** The case of this name, and `mpi-count-of-0-shifts-calls-whose-blocks-vary`.
