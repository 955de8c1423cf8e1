# An MPI call that all members are refused breaks their communicator after an empty part

**How it showed.** After a legal collective in which only some members have a count of 0, a call that Open MPI refuses at every member makes the communicator's collectives fail for good. A refused barrier or allreduce does no harm.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI returns unseen from the earlier call at a member with nothing to do, so the members' counts of calls differ until the next barrier or allreduce. That can't be told from a member that has gone ahead.

**Fix.** [The wrappers](mpi-count-of-0-at-one-member-shifts-later-collectives.md) see the calls from which Open MPI returns early, and count them.

**Cost.** None.

**Test.** The case of this name.
