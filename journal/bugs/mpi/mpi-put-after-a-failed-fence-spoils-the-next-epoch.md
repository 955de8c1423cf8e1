# A put after a failed fence spoilt the next epoch

**How it showed.** A fence failed for a dead rank, and so did a put to that rank. The program went on with locks on a survivor. There `MPI_Win_flush_all` and `MPI_Win_unlock_all` failed, in 8 of 8 epochs.

**Found by.** A tester of the MPI components, by reading.

**Cause.** The put returned its error, and also left it [for the end of its epoch](mpi-flush-all-among-survivors-fails-for-good.md). Only another fence ends that one.

**Fix.** In a fence's epoch, an access to a rank that is known to be lost is refused and leaves nothing behind. No success is hidden by that, since every later fence fails.

**Cost.** None.

**Test.** The case of the same name.
