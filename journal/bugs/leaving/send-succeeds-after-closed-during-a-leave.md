# A send succeeded after one had been refused for a leave

**How it showed.** While one thread's `leave` waited for a receiver, another thread's sends failed with `closed` for 1.2 s. Then 29 more succeeded, and the receiver skipped the others with no error.

**Found by.** [The last check](../../the-last-check.md), with its workload of threads.

**Cause.** A leave that has waited 0.2 s tells its receivers that nothing more will come, and from then on its agent refuses sends. A refused send shuts its pair ring, as the receiver never counts it.
But a ring that reads had asked for started from the sender's own count, and so was open. Sends alone did not show the bug, since the send that asks for a ring is refused too.

**Fix.** The library refuses sends itself from that moment, on every path.

**Test.** The case of this name. It failed in three runs of three without the fix.
