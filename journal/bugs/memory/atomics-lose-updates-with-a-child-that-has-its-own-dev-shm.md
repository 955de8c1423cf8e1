# Atomics lose updates with a child that has its own /dev/shm

**How it showed.** A parent and its forked child added to one word of an `Allocation`, each through an agent of its own. The child had mounted another `/dev/shm`. All of 1,309,488 additions succeeded, and the word was 1,198,369.

**Found by.** The author of [the fix for a child that has its parent's](atomics-on-an-allocation-shared-with-a-child-lose-updates.md), a model.

**Cause.** That fix used the user's file of locks, which these two agents don't share. Nor do those of two users, and an agent that couldn't open the file did without it for its rank's own arena.

**Fix.** Both agents now also take their stretch of the [lock that all of a host shares](atomics-lose-updates-through-agents-that-share-no-lock.md). [Any user can take that](../security/outsiders-lock-holds-up-atomics-on-a-shared-mapping.md), so the parent's agent heeds it only if the arena has an heir.
A child says so by a mark in the arena's last page, before it opens an endpoint or allocates. No outsider can write there. An agent that has no descriptors for the locks fails an atomic on a marked arena, as it does on any shared mapping.

| Other options, argued and not built | Why not |
|---|---|
| Always heed the host's lock | Any user could stop every job that has atomics on an `Allocation`. |
| Take it only once the mark is set | The parent's agent may be paused amid a batch until the child has begun. |
| The child hands the arena's descriptor to its agent, and both lock that | It changes the wire, the child may have closed it, and an agent would need a sixth descriptor for each endpoint. |

**What remains.** By reading, an atomic that began without the host's lock can still meet a child's first. The parent's agent must have been out of descriptors, or have passed an outsider's lock, and then be paused until the child has its endpoint. A child made by a raw `clone` sets no mark, and is kept apart only by the user's file.

**Cost.** Two more system calls for each batch of atomics on an `Allocation`, and for each atomic on another shared mapping. The arena's file is one page longer. Once a forked child uses Orrery, another user who aims at the lock can hold up atomics on the parent's allocations.

**Test.** The case of this name, `CopyExecutor.ALockOfTheHostCountsOnlyForAnArenaThatHasAnHeir` and `CopyExecutor.WithoutDescriptorsOnlyAnArenaThatHasAnHeirRefusesAtomics`.
