# On Open MPI's own transports, a member that fails a collective shifts the later ones

**How it showed.** With `--mpi-transport open-mpi` and `MPI_ERRORS_RETURN`, the others don't hear of a collective that fails at one member by itself. Its next call completes their earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** The notice of a failed or skipped collective goes through Orrery's messaging component, which is not in use there.

**Fix.** The members compare their refused calls as [over Orrery](mpi-wrong-send-count-hangs-or-spoils-a-collective.md), with notices on a reserved tag of the world. If they differ, each cancels the receives of the collective that it is in, and drops what the others send, so that all return with an error.
At first `MPI_Alltoall` still hung, as it uses persistent receives, and so did a window that had failed for a death, whose notice to the dead rank never left. A nonblocking collective has too many tags to drop its messages, and beside other threads a request may be used again while it is cancelled. There, and on an intercommunicator, the job is ended with a message instead.

**Cost.** On these transports, each collective and each receive passes through one more function, and the world has one wildcard receive posted. That was not timed.

**Test.** The case of this name, and `MpiCollectivesOnOpenMpi.ABlockingCallThatOneMemberIsRefusedFailsThemAtAll`.
