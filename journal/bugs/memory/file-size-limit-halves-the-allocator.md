# A limit on a file's size halved the allocator

No release had this bug.

**How it showed.** Under a `ulimit -f` of 1 GB the allocator had only 512 MB, and an `Allocation` of 768 MB failed.

**Found by.** The independent test of [the fix that caused this](atomics-lose-updates-with-a-child-that-has-its-own-dev-shm.md), by a model.

**Cause.** The arena is halved until its file fits, and that fix made the file one page longer than a power of two.

**Fix.** Where only that page doesn't fit, it comes out of the arena.

**Cost.** Under such a limit the allocator has one page less than it once had.

**Test.** The case of this name.
