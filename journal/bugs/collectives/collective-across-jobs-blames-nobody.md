# A collective across jobs blames nobody

**How it showed.** Four jobs shared a group, and two of them were cut off from each other. A third's broadcast failed with `group_broken` and the peer `no_rank`.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** The agent closes the context with its own name for a stranger, which means nothing in another job.

**Fix.** The agent closes a context with [the same value as a library does](cut-off-machine-blames-a-live-member.md): digests of the job, machine and slot of the culprit and the witness. No agent's name for a peer leaves its machine any more.

**Cost.** A digest no longer tells apart the further endpoints that have had one slot, since an agent can't know which of a stranger's endpoints are no ranks.

**Test.** The case, and `Losses.AContextThatTheAgentClosesNamesAStrangerAsItsOwnJobDoes`.
