# A late put fails after another origin's loss

**How it showed.** One origin of an exposure died, and another put over half a second later. Its `MPI_Win_complete` failed, though both ends lived and the data was stored.

**Found by.** The review of the fixes, by a model.

**Cause.** Since [`MPI_Win_wait` reports a loss in time](mpi-win-wait-hides-a-loss.md), the target refused the end of every epoch for which it had stopped waiting.

**Fix.** The target confirms it, and still doesn't count it for a later exposure. The origin says whether the epoch has read, since [that can't be confirmed](mpi-late-get-fails-after-another-origins-loss.md).

**Cost.** A bit for each member of a window, and a branch in each access. The time was not measured.

**Test.** The case of this name. The case of the earlier bug demanded the error from an empty late epoch, and now demands success.
