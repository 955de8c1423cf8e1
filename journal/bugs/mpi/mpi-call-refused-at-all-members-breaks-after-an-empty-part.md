# A call that all members were refused broke their communicator after an empty part

**How it showed.** Open MPI refuses the same collective at every member, and the communicator's collectives fail for good all the same. It takes only that an earlier, legal call had a count of 0 at some member, such as one that gives MPI_PROC_NULL in a gather on an intercommunicator. It ran on 1eade504.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** Open MPI returns unseen from some calls at a member with nothing to do. So the counts of calls in [the fix for a wrong count](mpi-wrong-send-count-hangs-or-spoils-a-collective.md) could differ for good.

**Why the checks missed it.** The new test had no empty parts.

**Fix.** The count starts again at each barrier and allreduce, which no member leaves out alone, and a refusal of one of those ignores the calls in between. If another kind of call is refused everywhere, with such an empty part since the last of those two, the communicator still breaks: that can't be told from a member that has gone ahead.

**Cost.** None.

**Test.** The case of this name.
