# A write reached a process with a reused id

**How it showed.** Only when staged. It is what [the death mark](../membership/a-reused-process-id.md) left: the agent is held between its look at the mark and its call, the rank dies, and its id
goes to a process that the agent may write to, and that has writable memory at the random address of the rank's guard page.

**Cause.** `process_vm_writev` takes an id. Holding a pidfd doesn't keep that id from being used again, and only the rank's parent could, which need not be Orrery's launcher.

**Fix.** The kernel now makes that look itself, within the call. The list of the write's pieces lies in the channel, and its first piece overlaps a word of the death mark (`Fuse`). While the rank lives,
that piece is empty. The mark turns it into 64 bytes at address 0, where the call fails before it has stored anything. The kernel reads the list after every point at which a signal, a tracer or a freezer
can stop a thread. What remains for the guard page is a thread that is preempted between that reading and the lookup of the id, and gets no core for the whole of a death and a reuse.

Writing through `/proc/PID/mem`, which is tied to the memory, was tried and undone. That file ignores the pages' rights, so they are looked up before each write, and may change in between, with no fault at all.
A rank protected its region for 20 us at a time while a peer wrote to it. In two runs of about 177,000 such spells, the page changed in 2,119 and 1,995 of them, against 1 and 2 by id. Writes were also a third slower.

**Cost.** 64 KB in each channel, and a copy of the list for each write. At most 16 threads write to one rank at once.

**Test.** `Fuse.LetsAWriteThroughOnlyWhileTheMarksThreadLives`, and `tests/cases/write-reaches-a-process-with-a-reused-id`, whose rank now sets a real mark.

**Found by.** The developer, while fixing the guard against a reused process id.

**What remains has not been staged.** A fault amid the list [could hold a thread](write-held-in-the-kernel-reaches-a-reused-id.md) between those two steps of the kernel's, and no longer can. No other way to stop one there is known, so it has no case. These ways to close it were argued, and none was built.

| Option | Why not |
|---|---|
| The launcher leaves a dead rank unreaped until its agent has no write in flight | It would close the gap under `orrery run`, but not behind a wrapper, `mpirun` or `srun`, where the parent is another process. |
| The agent traces the rank, and so is told of its death before its parent | No debugger could attach. |
| Every write goes [through a thread of the rank](../memory/writes-pass-mprotect-without-cross-memory.md), or else the file | Neither names the rank by its id, and `ORRERY_CROSS_MEMORY=off` is just that. As a default it would cost each small write two switches of thread. |
