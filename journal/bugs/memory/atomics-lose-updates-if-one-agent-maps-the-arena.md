# Atomics lost updates if only one of two agents mapped the arena

**How it showed.** One of a process's two agents ran under `ulimit -v`, and so had not mapped its arena. About 8% of the additions to a word of an `Allocation` were lost.

**Found by.** The independent test of [the fix for two agents](atomics-through-two-agents-lose-updates.md), by a model.

**Cause.** That fix used the processor's atomics wherever the agent mapped the word, with no lock. It took for granted that all agents of a process then do.

**Fix.** A batch in the arena takes the same lock as any other atomic, once for all its words. A word in a second mapping of the arena is locked by its address in the first.

**Cost.** Two system calls for each such batch.

**Test.** The case of this name.
