# A broken collective passed its culprit's stuck write

**How it showed.** A rank's write was stuck for 2 s in a page of its target, and the writer died or left. The target's broadcast failed after 0.3 s with `group_broken`, and named the writer.
The target repaired a word of its region, and the store then replaced it. That happened in 8 of the 24 ways to choose the target, the writer and its end among four ranks: wherever the target waited for a third rank.

The contract fences only a resumption, and `group_broken` can name a member that lives. But [docs/limits.md](../../../docs/limits.md#slow-memory) says that the target hears nothing of that origin's end before the store, and [the API](../../../docs/collectives.md) lets it recover by leaving the named member out.

**Found by.** A tester of holdups, from a remark in [an earlier page](../memory/leavers-failed-receive-passes-its-stuck-write.md).

**Cause.** The agent keeps back the reports about a late origin. A third rank's farewell ends an operation with that third rank, and only the library can tell whom its blame means.

**Fix.** A collective that fails on another's word asks its own agent for the culprit's last word before it returns, once for each group. The agent keeps that answer back if the culprit is a late origin. The farewell has gone out by then, so no other member waits.

Keeping back every `group_broken` during a stuck write was rejected without a trial, as a live writer would then delay the error for another member's death.

**Cost.** One round trip to the agent, in the first collective of a group that fails so. If the culprit's write is stuck, the error comes only with the page, as [others that name it do](../memory/held-up-rank-gets-its-errors-late.md).

**What it doesn't give.** It waits only for a store that the agent has found stuck by then. A culprit that this machine has not lost, as behind a cut between two others, may go on writing, and a third rank may hear of a death first. So only the rank's own event, or a withdrawal, says that no more will land.

**Test.** The case of this name.
