# MPI_Win_complete failed as its target left

**How it showed.** After a third rank's loss, a target's `MPI_Win_wait` succeeded with the data stored, and it called `MPI_Finalize`. Its origin's `MPI_Win_complete` failed in 10 of 13 runs.

**Found by.** The work on [late puts](mpi-late-put-fails-after-another-origins-loss.md), by a model.

**Cause.** After a loss, a rank can leave without waiting for the others. The origin took the answer and the news of the departure in one step, and then reported any target that was gone.

**Fix.** A target that has confirmed the whole epoch no longer fails it by leaving. One that has left anything unanswered still does.

**Cost.** None is known. The time was not measured.

**Test.** The case `mpi-win-wait-hides-a-loss`, whose last epoch is such a one.
