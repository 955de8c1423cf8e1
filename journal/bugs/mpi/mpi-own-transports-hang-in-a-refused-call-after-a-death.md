# On Open MPI's own transports, a refused collective hangs after a death

**How it showed.** With `--mpi-transport open-mpi`, a collective with a bad argument hangs instead of giving its error if a member has died.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** `tell` in supervisor.cpp made a blocking send to each member, also to the dead one.

**Fix.** The notices are nonblocking sends, which an `Outbox` keeps. The call waits at most half a second for them to leave. Not waiting at all would leave a notice that needs a new connection until the program's next call.

**Cost.** After a death, a refused call may take that half second.

**Test.** The case of this name.
