# A smaller group took a blame without judging it

**How it showed.** Rank 3 was cut off, and afterwards blamed the first peer that it had lost. A rank that had lost only rank 3 named rank 3 if it heard of that in the group of all.
If it heard first in a smaller group of the same context, it named the sound rank: in the group of all, in a group that had grown, and in a group of just those two.
[Seed 2712032](../../checking-the-promises-after-the-last-fix.md) had the same pattern. It was not replayed.

**Found by.** A tester who followed that seed up.

**Cause.** [A blame is weighed](cut-off-machine-blames-a-live-member.md) by the hearer's own losses, but only if both its ends were members of the group that heard it.
Otherwise that group closed the context with the blame as it came, and later groups took it from there.

**Fix.** The verdict no longer depends on the group.

- The witness is looked for among the job's ranks, and among all outsiders that were ever members of a group here. The peer log keeps their digests.
- The culprit is asked whether it is there if it is a member or a rank of the job. If it is neither, the group names nobody, as before, and the context is marked as in doubt. A later or grown group that has the culprit weighs the blame then.
- "This endpoint lost most members, so it was cut off itself" now counts all known peers. In a small group, two ranks of the machine that was cut off were a majority.

| Option | |
|---|---|
| Weigh again in every group that finds the context closed | A group of two sound ranks has no witness to judge. And a witness that is cut off an hour later would take the blame for an old crash. Argued. |
| Ask a culprit of another job through any group that has it | That needs the membership mutex, which another thread may hold while it resolves addresses, so the error could be late. Argued. |
| **Weigh once among all known peers, and again only where that was impossible** | Chosen. |

**Cost.** A pass over the job's ranks when a collective fails, and a node for each context that is in doubt.

**Test.** The case, as one job and as four, and `PeerLogTest.CountsOutsidersAndFindsThemByTheirDigests`.
