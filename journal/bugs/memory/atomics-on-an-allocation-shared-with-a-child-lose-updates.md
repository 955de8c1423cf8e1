# Atomics on an allocation that is shared with a child lost updates

**How it showed.** A program with no launcher made an `Allocation` and forked. Parent and child each opened an endpoint, and so had an agent each. Both added to one word of it. Every addition succeeded, and about 7% were lost.

**Found by.** The independent test of the core, by a model.

**Cause.** [The locks between agents](atomics-through-two-agents-lose-updates.md) took a rank's own arena for private, and locked its words only in that process. To the child's agent the page was one of any shared mapping, so the two had no lock in common.

**Fix.** In the user's file of locks, each mapped file now also has a stretch of its own. An agent locks a batch's part of its rank's arena there, and a word of any other shared mapping too.
Before Linux 6.11 a word's file is as a rule not looked up. Now it is if the word lies where the rank had another process's arena at its first atomic.

| Other options | Why not |
|---|---|
| Lock each word of an arena like any shared word | Four system calls for each, in place of two for a batch, and other users could hold them up. |
| Tell the agent of a fork | A batch may be under way at that moment, and every program that forks would pay for good. |

**What it left.** The two agents had to share that file. So updates [were still lost](atomics-lose-updates-with-a-child-that-has-its-own-dev-shm.md) if the child had changed its user or its `/dev/shm` before it opened its endpoint, or if the parent's agent had no descriptor left for the file.

**Cost.** Two more system calls for each batch of atomics on an `Allocation`, and for each atomic on another shared mapping. The first atomic on an `Allocation` now makes the empty file `/dev/shm/orrery-atomics-*`, and takes two descriptors.

**Test.** The case of this name.
