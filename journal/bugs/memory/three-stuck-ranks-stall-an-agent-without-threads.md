# Three stuck ranks stall an agent that is refused threads

**How it showed.** The agent could start no more threads, and reads were stuck in slow pages of several of its ranks. A read of another rank's resident memory had not ended after 5 s.

**Found by.** The developers, who had listed it as a limit.

**Cause.** Each stuck rank keeps one thread. Three stand by, and the last one never begins a copy.

**What failed.** The agent was made to start a thread for each endpoint as that attached, within a quarter of [the couriers' budget](../limits/couriers-take-the-threads-of-a-join.md), and not under `ulimit -v`. The case held.
But an agent of 128 ranks then had 137 threads, and `ManyRanks.TakeNoThreadsOfTheAgentAndLittleOfItsMemory` allows 32. It would also bring the refusal nearer, and do nothing under a limit that is tight from the start. So it was taken out.

A call in a slow page can't be interrupted, so each stuck rank needs a thread of somebody's. What is left to try is the rank's own couriers, which the agent would have to ask without waiting.

**Test.** The case of this name, which is marked as open.
