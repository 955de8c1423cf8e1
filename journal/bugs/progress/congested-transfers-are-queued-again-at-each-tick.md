# Congested transfers were queued again at each tick

**How it showed.** `ManyOperations.WritesAreCompleteAtTheFirstLook` failed in 2 of 36 runs under the address sanitizer on a loaded host. `orrery status` showed tens of thousands of writes, of which about three ended each second.
The first guess was a window that had shrunk to nothing. A profile showed the agent in `Puller::wake_resting` and `Puller::serve` instead.

**Cause.** Once a target had 1 MB in its copy queue, every transfer to it left the queue of turns. Each tick put them all back, and the next flush took them all out again.
When that took longer than a tick, the next tick was due at once, and the copies that would have ended the congestion hardly got a turn.

**Fix.** Such transfers wait in a queue for their target and source. They return only when the target has caught up, and 1,024 in a round at most. `Congestion.TransfersThatWaitForSlowMemoryAreNotQueuedAgainAtEachTick` counts the turns.
