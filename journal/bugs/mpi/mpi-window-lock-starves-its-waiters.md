# A waiter for a window's lock could be overtaken for ever

**How it showed.** In a test of the lock alone, two ranks took it shared again and again, each time for several seconds. A third that wanted it exclusively never had its turn.

**Found by.** A review of the one-sided component.

**Cause.** A shared request overtakes an exclusive one after a while, since the holders may be waiting for its rank. That while stopped growing at 640 ms, so longer holds overlapped for ever. Likewise `MPI_Win_lock_all` was sent away after 2.56 s at most, however often it had tried.

**Fix.** The first while also grows by as much as it was too short for an overtaken holder to leave. The second keeps growing, by 2.56 s with each attempt. Doubling without a limit would have stalled a holder that waits for many sharers in turn. At first the while [grew too much](sharers-wait-ever-longer-for-a-windows-lock.md).

**Cost.** While an exclusive request waits behind long holds, new shared ones wait longer.

**Test.** `WindowLocks.SharersThatHoldForLongStarveNoWriter` and `WindowLocks.LockAllOutwaitsAnyExclusiveHolderInTheEnd`.
