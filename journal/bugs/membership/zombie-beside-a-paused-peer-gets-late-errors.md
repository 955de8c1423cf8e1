# A zombie beside a paused peer gets late errors

**How it showed.** Two seeds of `simulate --pairs --direct --leavers` have two machines, of which one is paused and restarted elsewhere. Its old start then wakes.

| Seed | Seen |
|---|---|
| 502316 | Its peer is paused then, and it has not been told of that peer's loss 1.05 s after waking. |
| 504264 | Its peer had been paused with it for 0.8 s, and its leave fails 1.2 s late. |
| 105, a third, with `--stripes` for `--direct` | It has never heard from its peer, which ran for 3.4 s of its pause and is paused when it wakes. It leaves out 7.7 s of its 7.9, and a send has not failed 0.22 s after the check's deadline. |

**Found by.** The simulation, in a search of 5,000 seeds. [Earlier seeds](../../the-step-with-one-record-and-offloads.md#failures-of-the-simulation-that-have-no-case) were of the same kind, and have moved.

**Cause.** By reading, it takes its pause for [a suspension](../../a-suspended-job.md). The contract allows that beside a machine that is still paused, so the check may be too strict. That was confirmed only in the trace of seed 105.

**Fix.** None has been tried.

**Test.** The case of this name, which is a replay and is expected to fail.
