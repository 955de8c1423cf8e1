# An atomic on shared memory waits for a stuck one

**How it showed.** An atomic was stuck in a slow page of a shared mapping. One on another rank's shared mapping waited for it, as its word had the same place in its page.

**Found by.** The developer, while fixing [the same for allocations](atomic-on-an-allocation-waits-for-a-stuck-one.md).

**Cause.** Two ranks may expose the same memory, and atomics must be atomic there too.

**Still open.** The kernel's list of mappings gives each one's inode, but through a layered file system the same pages can go by two. Trusting it would turn a late atomic into a lost update.
Before Linux 6.11 the stuck word is not looked up at all, so an atomic on any shared mapping waits, an `Allocation` included.

**Test.** The case of this name, which is expected to fail.
