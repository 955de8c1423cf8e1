# On Open MPI's own transports, a refused collective hangs after a death

**How it showed.** With `--mpi-transport open-mpi`, a collective with a bad argument hangs instead of giving its error if a member has died.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** Probably `tell` in supervisor.cpp, which makes a blocking send to each member, also to the dead one.

**Fix.** None has been tried. It came with [the fix for shifted collectives](mpi-own-transports-shift-collectives-after-a-failure.md), which stays, as without it such a member's next call always gives wrong values.

**Test.** The case of this name, which is expected to fail.
