# A Job waited for its pager after its agent had died

**How it showed.** With `ORRERY_CROSS_MEMORY=off`, a peer read a page of a rank that userfaultfd took 12 s to fill. The rank's agent was killed, and the read failed.
The rank withdrew the region and left, both at once. `Job`'s destructor then took the remaining 10 s, though the rank never touched that page.

**Found by.** A tester of the latest fixes.

**Cause.** The pager's destructor joined a thread that was still in the fault, though nobody waited for its answer. The pager came with [an earlier fix](absent-page-fails-without-cross-memory.md).

**Fix.** A pager whose thread is in a fault is left to that thread, which destroys it when the fault ends. The thread changes no byte of the page, and doesn't touch the channel again.

**Cost.** That one thread can outlive its endpoint, until the page comes or the process ends.

**Test.** `tests/cases/job-waits-for-its-pager-after-its-agent-has-died`.
