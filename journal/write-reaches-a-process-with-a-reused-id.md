# A write reaches a process with a reused id

**How it showed.** Only when staged. It is what [the death mark](a-reused-process-id.md) leaves: the agent is held between its look at the mark and its call, the rank dies, and its id
goes to a process that the agent may write to, and that has writable memory at the random address of the rank's guard page.

**Cause.** `process_vm_writev` takes an id. Holding a pidfd doesn't keep that id from being used again, and only the rank's parent could, which need not be Orrery's launcher.

**Fix.** None in the default. Writing through `/proc/PID/mem` has no gap, as the case's control shows, and `ORRERY_CROSS_MEMORY=off` selects it. It was not made the default, since it
has a gap of its own that needs no fault: that file ignores the pages' rights, so they are looked up before each write, and may change in between.

**Cost.** None.

**Test.** `tests/cases/write-reaches-a-process-with-a-reused-id`, which is marked as open.
