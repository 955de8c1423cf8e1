# An exit after a barrier failed that barrier at the others

**How it showed.** A barrier succeeds at a member whose last messages are still unconfirmed. If that member then exits without `leave`, the same barrier fails at others, though all had entered it. docs/collectives.md admits that.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** It was put down to sends that nobody waits for. But the case is cold, and all its sends are acknowledged. The news of the death passed messages between *live* members, and a collective failed as soon as its group was broken.

**Why the checks missed it.** The documents admitted it, and the tests left before they exited.

**Fix.** For 400 ms after a death, a running collective goes on, unless it needs more from the dead member. Its steps with members that have been sound throughout are admitted, and the agent hears of the broken group only afterwards.
Any other news of a peer ends that time. A short send to the dead member counts as done, as one that goes into a direct connection always has. A short allgather and a pairwise alltoall post their receives before the sends that could let another member finish.

In four layouts, cold and warm, none of 480 jobs then failed in a barrier, a short allreduce or a short allgather. One of 160 did in an allreduce of 160 KB, and 3 of 480 in an alltoall. Those post receives in several phases, and the contract
sets a dead sender's messages aside. A closing barrier would mend them, at its cost for every call, and was not taken.

**Cost.** After a crash, a member that waits only for one that is computing gets its error up to 450 ms later. A member of a short allgather may copy its block once more.

**Test.** The case of this name, and `Fault.AnExitAfterACollectiveSparesThatOne`.
