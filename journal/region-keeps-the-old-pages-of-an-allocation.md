# A region keeps the old pages of an allocation

**How it showed.** A program exposed an `Allocation`, and then mapped fresh pages over it. A read through the key succeeded with the old pages' bytes.

**Found by.** The developer, while fixing [the same fault at a post](remapped-allocation-sends-its-old-pages.md).

**Cause.** The agent has its own mapping of the allocator's memory, and hears nothing of the rank's `mmap`.

**Still open.** The check at the call was built, and can't see what comes later. Two ways are left, and neither has been tried:

- `mseal` would make the `mmap` fail. It needs Linux 6.10, and would forbid a program's `mprotect` too.
- The agent could do without its mapping. Each small copy would then cost about 8 us, as for ordinary memory, and the allocator would have no purpose.

**Test.** `tests/cases/region-keeps-the-old-pages-of-an-allocation`, which is expected to fail.
