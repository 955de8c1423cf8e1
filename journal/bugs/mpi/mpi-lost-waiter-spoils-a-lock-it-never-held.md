# A lost waiter spoils a lock that it never held

**How it shows.** A rank is stopped while it waits for a window's exclusive lock, and the holder unlocks before the waiter counts as lost. That lock then fails for good at the survivors, though the waiter has changed nothing.

**Found by.** The independent test of MPI, by a model.

**Cause.** The target grants the lock to the silent waiter, and can't tell afterwards whether that has used it. Direct writes and a neighbour's stores pass the target by.

**Why it is open.** The error is on the safe side. These ways were argued, and not built:

- A waiter could confirm the grant without waiting for an answer. But its write may then land while the confirmation is lost, and a survivor would take half a change for a whole one.
- It could wait for that answer. That narrows the gap to a round trip without closing it, and adds a round trip each time that a lock is handed on.

**Test.** The case of this name, which is expected to fail.
