# A failed list waits for its writes to another peer

**How it showed.** A `write_many` goes to two machines. One freezes, and 2.6 s later the other. A single write to the first fails after about 3 s, and the list after about 6 s.

**Found by.** The independent test of the core, by a model.

**Cause.** A list ends only when all its accesses have, and a write that has been posted can't be stopped.

**Fix.** None. [The cure for collectives](../collectives/failed-collective-waits-for-a-stalled-block.md) was weighed, and not built. A write's bytes may lie in the frozen machine's socket, and land if that wakes before its lease has ended. They could then overwrite what a third rank has stored since the list's error, which is worse than a late error. That lease ends at least 5.6 s after the first fault.
It would take a target that confirms each listed write with its origin before it stores, at a round trip each. Even that leaves the target that freezes just after confirming.

**Test.** The case of this name, which is marked as open.
