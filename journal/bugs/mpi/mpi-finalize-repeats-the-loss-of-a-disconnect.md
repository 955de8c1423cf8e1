# MPI_Finalize repeated the loss that a disconnect had reported

**How it showed.** MPI_Comm_disconnect reports a loss, and MPI_Finalize fails for it again. With the default handler on MPI_COMM_WORLD, that aborts the survivor. It ended well on 1eade504, where the disconnect hid the loss.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [The new `MPI_Comm_disconnect`](mpi-disconnect-hides-a-loss-from-finalize.md) calls the handler itself, past the wrapper that notes reports.

**Why the checks missed it.** Its case asked only that some call tell of the loss.

**Fix.** It notes its report. And once a rank is lost, any error of a collective call counts as one, whatever code Open MPI gives it.

**Cost.** None.

**Test.** The case of this name.
