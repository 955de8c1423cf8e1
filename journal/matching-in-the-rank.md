# Matching in the rank, which was not adopted

**The problem.** Every message crosses the agent, so a small message between ranks of one machine took 24 us with no spare core, where Open MPI takes 0.2.

**What was built.** A rank matched its own messages, with a progress thread while it computed, and local pairs had rings of their own. That was wire version 6. The commit a74790d has all of it,
with nine pages of journal, and a9bdfc4 removes it. Its figures are medians of three runs on an EPYC, and were not repeated afterwards.

| | The redesign | Matching in the agent (99c9612) |
|---|---|---|
| The full Larkspur step, ms | 501 | 486, with overlapping ranges |
| The short step, ms | 13.8 | 14.9 |
| The dense and the reference step, ms | 482, 432 | 476, 429 |
| 8 B within a machine, no spare core, us | 0.21 | 24 |
| Memory for an envelope under a flood, B, with a limit of 96 | 104 to 109 | 57 |
| Lines in `src` | About 4,150 more | |

**Why it was not adopted.** It was work for speed, and Larkspur's step did not gain. It passed the limit on memory, 14 of its 1.48 million simulated seeds failed, and `make faults` had a false loss.
Its last changes had no second reader. And the [known bugs](README.md) were all traced in the older design.

Its last run of CI failed, and only the tail of the log was kept, so the test is not known. All of its tests passed when they were run again under load, plain and under both sanitizers.
So it was one that fails only now and then. Those that 99c9612 was known to have are mended.

**What was taken from it.** The fixes for bugs that both designs have: [late leaves](bugs/leaving/late-leave-after-a-second-fault.md), [a flush that held back a loss](bugs/leaving/flush-holds-back-a-loss.md),
and [sends that succeeded to a dead rank](bugs/membership/send-succeeds-to-a-rank-that-is-dead.md).
