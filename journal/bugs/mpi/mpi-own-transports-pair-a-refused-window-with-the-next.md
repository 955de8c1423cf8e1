# On Open MPI's own transports, a refused MPI_Win_create pairs with the next one

**How it showed.** With `--mpi-transport open-mpi`, if `MPI_Win_create` is refused at one member, its next one completes the others' earlier one, so they access the wrong memory with `MPI_SUCCESS`. Without a next one, they hang.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** `select` in osc/component.cpp enters the collective only over Orrery, so the Supervisor never sees that the others have passed the call.

**Fix.** The making enters a collective there too, and gives up its messages once the communicator is broken. While a refusal is in doubt it looks out for a loss, so a death still gives an error.

**Cost.** None that was measured.

**Test.** The case of this name.
