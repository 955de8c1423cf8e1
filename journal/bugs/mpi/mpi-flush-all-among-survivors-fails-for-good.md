# A flush of all failed for good among the survivors

**How it showed.** A rank had an error from an epoch with a dead rank, and closed it. In each later epoch, which had only a survivor, `MPI_Win_flush_all` failed.

**Found by.** A tester of the MPI components.

**Cause.** The origin kept the error of a lost target for ever, and a flush of all includes every target that has one.

**Fix.** The call that ends the epoch reports that error and forgets it. Until then it stays, since another thread's flush must not succeed with its put lost. A call that names the lost rank still fails for good.

**Cost.** None.

**Test.** `tests/cases/mpi-flush-all-among-survivors-fails-for-good`, and `MpiWindows.AKilledRankFailsEveryCallThatNeedsIt`.
