# MPI_Win_lock_all hides a loss behind a held rank

**How it shows.** Under `ORRERY_ALLOW_STOPPED`, one member is held for 9 s, and another is killed. An `MPI_Win_lock_all` that is under way fails only 8.5 s after that death.

**Found by.** The independent test of [a fix](mpi-lock-all-hides-a-loss-behind-a-survivors-lock.md), by a model. It was so before that fix too.

**Cause.** The call gives its locks back and withdraws its requests, and waits for every member's answer to that.

**Why it is open.** No fix was built. That answer is what keeps a verdict on the withdrawn request from being taken for that of a later one, which would let two ranks hold an exclusive lock. Without the wait, verdicts would have to name their requests.

**Test.** The case of this name, which is expected to fail.
