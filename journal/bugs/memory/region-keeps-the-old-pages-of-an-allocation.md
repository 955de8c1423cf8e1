# A region keeps the old pages of an allocation

**How it showed.** A program exposed an `Allocation`, and then mapped fresh pages over it. A read through the key succeeded with the old pages' bytes.

**Found by.** The developer, while fixing [the same fault at a post](remapped-allocation-sends-its-old-pages.md).

**Cause.** The agent has its own mapping of the allocator's memory, and hears nothing of the rank's `mmap`.

**Fix.** The agent uses its mapping only after the kernel has said that the rank still has those pages, with all rights. Otherwise it goes by the address, as for ordinary memory. So it heeds an `mprotect` too.
The look must come after the operation was issued, and may wait for the rank's lock on its address space:

- A lane looks as each slice begins.
- For the control thread, a porter makes the first copy after each batch of commands or frames, and looks at the whole arena. The rest of that batch is copied directly. That [had gaps](remote-read-sees-replaced-pages.md), and is gone.
- A payload of up to 8 KB takes the report ring, whatever its buffer.

`mseal` would have cost nothing, but needs Linux 6.10, and would forbid a program's `mprotect` too.

**Cost.** A lone small read, write or atomic on the allocator's memory takes the porter's 8 us, as on any other. A burst pays that once for each batch, and a slice one system call at each end.
A write from another machine, and a slice that is not pulled, are copied by the kernel. While any part of the arena is remapped or protected, every small copy takes a porter.
So it does before Linux 6.11, where each slice also reads the rank's map as text.

**Test.** `tests/cases/region-keeps-the-old-pages-of-an-allocation`, which tries every kind of transfer, and `MemoryMap.FindsWhereASharedFileIsHiddenOrProtected`.
