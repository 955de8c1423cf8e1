# A write that was held in the kernel reached a process with a reused id

**How it showed.** Only when staged, with the agent's own code in a namespace of process ids. The page in which a write's list of pieces ended was evicted. While the kernel waited for it, the rank died, and its id went to a process with the same layout. The write landed there.

**Found by.** The developer, a model, while staging what [the fuse](write-reaches-a-process-with-a-reused-id.md) had left.

**Cause.** The fuse is the first piece of the list, and the list lay across two pages. So the kernel could sleep for any time after it had read the fuse, and before it looked up the id.

**Fix.** Each fuse has a page to itself. If that page is absent, the kernel waits before it reads the mark.

**What remains.** A thread can still lose its core between those two steps, or wait there for kernel memory. That was not staged. It takes the rank's death, the reuse of its id, and writable memory at the guard's random address, all within that wait.

**Cost.** A few KB in each channel, whose layout changes.

**Test.** The case of this name.
