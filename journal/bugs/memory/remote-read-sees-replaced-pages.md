# A remote read sees pages that have been replaced

**How it showed.** A rank exposed an `Allocation`, and another machine read from it. The rank then mapped fresh pages over it and wrote to them, without a call to the library. The next read succeeded with the old pages' bytes.

**Found by.** The study of where the Larkspur step had lost its time.

**Cause.** [The earlier fix](region-keeps-the-old-pages-of-an-allocation.md) trusted one look at the rank's mappings until the agent next took in operations. It counted those occasions by hand, and missed the reads of a control stream without checksums. Its case missed that, because the barriers in it were commands, which did count.

Reading the code showed two more gaps of that kind:

- A batch of commands was counted at its end, but is read from the ring while it goes on. So a rank could post a command after the look that it relied on.
- A lane looked once for each slice, and a slice can stall for seconds. The rest of it then used pages that had been replaced, moved or protected.

**Options.** Counting the missing arrival is one line, and cures the first gap only. Any later way of taking in operations would have to remember the count too. So it was not taken.

**Fix.** The control thread remembers nothing about a rank's address space: each small copy goes by the rank's address, through the kernel. Only the lanes use the agent's mapping of the arena. They look as a slice begins, which is after its operation was posted, and again before any step if the last look is more than 1 ms old.

**Cost.** Small copies in the arena cost what they cost in ordinary memory, until [each batch got a look of its own](atomics-on-an-allocation-are-slow.md). A lane makes at most one more system call for each millisecond of a slice.

**Test.** `tests/cases/memory/remote-read-sees-replaced-pages` tries reads, writes, atomics and messages of three lengths after `mmap`, `mremap`, `madvise`, `mprotect` and `fork`, within a machine and between two. Its ranks take turns through a file, so that no command hides a stale look. `BulkLanes.PagesThatAreReplacedInTheMiddleOfASliceAreUsedForTheRest` covers the lanes.
