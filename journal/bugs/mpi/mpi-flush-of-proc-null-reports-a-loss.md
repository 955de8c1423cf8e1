# A flush of MPI_PROC_NULL reported a loss

**How it showed.** In a halo exchange on a line of ranks, with no fault, the last rank called `MPI_Win_flush(MPI_PROC_NULL)`. It failed with "a window has lost one of its ranks", on both paths.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI doesn't check the rank of a flush, and the window read before the start of its roster.

**Fix.** Such a flush only makes progress. Any other rank that is out of range gives `MPI_ERR_RANK`.

**Cost.** None.

**Test.** `tests/cases/mpi-flush-of-proc-null-reports-a-loss`, and `mistakes` in `MpiWindows.CornersFollowTheStandard`.
