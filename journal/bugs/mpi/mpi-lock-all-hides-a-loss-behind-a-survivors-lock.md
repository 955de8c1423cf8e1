# MPI_Win_lock_all hid a loss behind a survivor's lock

**How it showed.** A rank waits in `MPI_Win_lock_all` behind another's exclusive lock, and a third is killed. The call could only fail from then on, but did so only once that lock was given up. If its holder waited for word of the error, the job hung.

**Found by.** The independent test of MPI, by a model.

**Cause.** The call looked for lost members only at the start of an attempt. Each wait for a lock then heeded only the loss of that lock's owner.

**Fix.** Any loss ends those waits. An unlock now also withdraws a request that has no verdict. A verdict that crosses it is ignored, and comes before the unlock's answer, so no later request can take it.

**Cost.** An unlock looks through the lock's waiters. That was not timed.

**Test.** The case of this name, which also checks that the call leaves nothing locked.
