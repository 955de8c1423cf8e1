# A slow page held back all its rank's errors

**How it showed.** A peer read a page of a rank that took 7 s to come in. Another peer died meanwhile, and the rank's receive from it failed 6.7 s after the death. So did a send that was posted after the death.

**Found by.** The developer, from the list of known limits, and a review of the simulation's checks.

**Cause.** No report reached a rank that was [held up](slow-page-of-one-rank-kills-the-agent.md), and no command was taken from it. Those two rules kept a stuck copy from landing after a completion, a withdrawal or the news of a loss.

**Fix.** Only what depends on the copy waits.

- A holdup knows which memory its porter or lanes are in, and the core knows which memory each request gives back. A completion waits if the two overlap, and the end of a leave always does.
- News of a peer waits if a write or atomic of that peer may yet land. A return waits if one from the peer's machine may, since that machine [is not told that the rank is back](stuck-write-lands-after-its-target-is-back.md).
- Other reports pass those, as far as the `Holdback` allows. It keeps each peer's messages, loss, errors and return in order. The agent and the simulation share it.
- Small payloads go through the ring meanwhile, unless they share a page with the copy. So they don't stand in the way of their sender's loss.
- If the stuck copy is of payloads that lay in the ring, the agent had locked that. Now it *retracts* those records and all later ones, makes them again as any others, and lets go of the lock.
- Commands are taken, up to the first that would need a second trial or disturb the first. An operation that needs the rank's memory starts, and waits where a loss finds it.

The first attempt let a match pass the error of an earlier receive. `simulate --holdups` found that in 5 of 300 seeds, as a receive that was passed over, and matches now wait behind such an error.
The second took an acknowledgement that news which was kept back had made void, so that a restart was reported twice, in 2 of 5,600 seeds. That command now waits.

**Cost.** The agent keeps 16 bytes more for each request, and asks at each completion whether the rank is held up. The report ring has a new kind of record.
A third rank can now tell a rank that is held up of a stuck writer's death, by a message or, [until later](../collectives/broken-collective-passes-its-culprits-stuck-write.md), a broken collective, before that store has landed. Only the rank's own event says that it has. [Some errors are still late](held-up-rank-gets-its-errors-late.md).

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. Only the news of a writer whose store has begun is still withheld.

**Test.** The case of this name, with a stuck read, write and message, and in the simulation. `HeldUp.ItGetsTheErrorsOfOtherPeersInTime` and the three tests after it, `ReporterTest.*Holdup*` and `ReporterTest.TheEndOfALeavePassesNoPayload`.
