# A leaver's failed receive passed its stuck write

**How it showed.** In the seed 54401400 of `--leavers --holdups`, a rank's write was stuck in its target's memory. The writer left, and the link was lost while the target's machine was paused.
A receive that had matched a message of the leaver failed with `peer_unreachable`, and the write landed after that. So a target that repaired its region on that error could have it overwritten.

**Found by.** The simulation, in one of 8,000 such seeds.

**Cause.** `Endpoints` kept back only `peer_left` and `self_stopped`, as it took every other error to follow an event that [is kept back](stuck-write-lands-after-news-of-its-writers-end.md). A leaver's machine is lost with no event about the leaver.

**Fix.** `peer_died`, `peer_stopped`, `peer_unreachable` and `agent_lost` wait too if they name a late origin. They don't if they only repeat the cause of a loss that the endpoint has on record for that incarnation, as such an error is already ordered by its event.

**Cost.** Those errors come only when the page has, as [others do](held-up-rank-gets-its-errors-late.md). A message is [still no proof](slow-page-holds-back-its-ranks-errors.md) that the store has landed. A broken collective [has a page of its own](../collectives/broken-collective-passes-its-culprits-stuck-write.md).

**Test.** `StuckLeaver.ItsMatchedMessageFailsForACutOnlyAfterTheStore`, which the case of this name runs.
