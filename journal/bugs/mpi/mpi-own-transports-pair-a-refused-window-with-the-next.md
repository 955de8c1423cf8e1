# On Open MPI's own transports, a refused MPI_Win_create pairs with the next one

**How it showed.** With `--mpi-transport open-mpi`, if `MPI_Win_create` is refused at one member, its next one completes the others' earlier one, so they access the wrong memory with `MPI_SUCCESS`. Without a next one, they hang.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** `select` in osc/component.cpp enters the collective only over Orrery, so the Supervisor never sees that the others have passed the call.

**Fix.** None has been tried.

**Test.** The case of this name, which is expected to fail.
