# On Open MPI's own transports, an allreduce that one member is refused can succeed at others

**How it showed.** With `--mpi-transport open-mpi`, an allreduce that is refused at one member often gives others `MPI_SUCCESS` and a sum without that member's term.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** A member whose receive the Supervisor has cancelled goes on with the algorithm, and sends what it has. `Supervisor::leave` at the receiver looks only at `is_broken`, but notices are read in a progress function of low priority, which need not have run by then.

**Fix.** None has been tried. It came with [the fix for shifted collectives](mpi-own-transports-shift-collectives-after-a-failure.md), which stays, as without it such a member's next call always gives wrong values.

**Test.** The case of this name, which is expected to fail.
