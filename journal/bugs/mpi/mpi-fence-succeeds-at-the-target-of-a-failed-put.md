# A fence succeeded at the target of a failed put

**How it showed.** An MPI_Put is accepted, and its transfer fails with nobody lost. The origin's fence reports that, but the target's succeeds without the data.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** Only the origin kept the error of an access. `MPI_Win_wait` succeeded in the same way, and so did both after a store outside a dynamic window.

**Why the checks missed it.** The tests of bad accesses used locks, where the target makes no call.

**Fix.** The origin tells each such target before it enters the barrier, and names the barrier, since the target may still be in the one before. `MPI_Win_complete` carries the error in its own record. A failed get, or a store under a lock, fails at the origin alone.

**Cost.** On a dynamic window, `MPI_Win_complete` takes one more round trip for each target. It was not timed. Windows have a new kind of record.

**Test.** The case of this name, and `MpiWindows.AFailedStoreFailsTheEpochAtItsTarget`.
