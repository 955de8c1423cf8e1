# A given-up peer's old messages arrived after an eviction

**How it showed.** Rank 0 had a backlog of sends, and was stopped for 3 s. A cut of 1.7 s began 2.6 s into the stop. Rank 1 got `lost`, called `give_up`, and later acknowledged `resumed`.
Its next receives got 22 to 298 messages from before the stop, in 7 runs of 7, and their sends succeeded. Promise 4 fences those, and `give_up` is to drop them.

**Found by.** A tester of the core.

**Cause.** An [eviction](../../failures-behind-outages.md) reports a loss ahead of the control stream, and fenced only what had been sent *to* the evicted rank. The next connection repeated that rank's own frames.
They were set aside after the `give_up`, and the return presented them. A roster that had been written before the eviction even reported the rank as back, until the stream told of its stop.

**Fix.** The evicting machine refuses the rank's messages and accesses until the stream tells of the end of that life, or the epoch ends. A roster that names the same life changes nothing.
That news is sure to come, as the rank's agent declares an evicted rank stopped unless it has stopped, died or left already. This aborts all that the rank has under way, so each refused operation ends with that cause.
The refusals have no gaps, and the receiver has a loss and a return to acknowledge before any later message matches, so the order has no silent hole.

The sender could [make the frames void](../links/slow-stream-holds-back-the-errors-of-a-stop.md) once it has read the evictions. That was not built, as it would need a second path for deaths and leaves, and would leave the roster as it was.

**Cost.** Operations that such a rank has under way fail, where they used to succeed after the loss had been reported. The refused frames still cross the link. No frame has changed.

**Test.** `tests/cases/given-up-peers-old-messages-arrive-after-an-eviction`, `Evictions.WhatAnEvictedRankHadPostedFailsAndTakesNoEffect` and `Evictions.ARosterFromBeforeTheEvictionDoesNotBringTheRankBack`.
