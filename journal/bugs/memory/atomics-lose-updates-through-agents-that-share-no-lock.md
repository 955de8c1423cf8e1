# Atomics on a shared word lose updates through agents with different users or /dev/shm

**How it showed.** Atomics on one word of a `MAP_SHARED` mapping lose updates if they come through two agents that belong to different users, or that see different `/dev/shm`. Each of them succeeds.

**Found by.** The author of a related fix, a model.

**Cause.** An atomic is a read and then a write, under a lock on a file of the user's in `/dev/shm`. These agents each have a file of their own.

**Fix.** None yet. [The fix for two agents](atomics-through-two-agents-lose-updates.md) lists the options.

**Test.** The case of this name, which is expected to fail.
