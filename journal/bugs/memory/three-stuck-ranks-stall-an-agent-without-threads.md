# Three stuck ranks stall an agent that is refused threads

**How it showed.** The agent could start no more threads, and reads were stuck in slow pages of several of its ranks. A read of another rank's resident memory had not ended after 5 s.

**Found by.** The developers, who had listed it as a limit.

**Cause.** Each stuck rank keeps one thread. Three stand by, and the last one never begins a copy.

**Fix.** None has been tried. The agent could start one thread for each rank as that joins. It must then stay within the budget that [couriers have](../limits/couriers-take-the-threads-of-a-join.md), and within `ulimit -v`.

**Test.** The case of this name, which is marked as open.
