# `mlockall` filled the whole arena

**How it showed.** A rank that had allocated nothing called `mlockall`, before or after its join. All of the allocator's address space became resident, which is 64 GB by default.

**Found by.** A tester of the core.

**Cause.** The arena was mapped for reading and writing at once, and `mlockall` brings in every such page.

**Fix.** It is mapped with no rights, and gets them in steps of 2 MB, as far as anything has been handed out. The agent looks how much of it the rank shares, and no longer whether it shares all.

**Cost.** One `mprotect` whenever the allocator reaches further than before. Under `MCL_FUTURE`, a later allocation's pages are locked when they are first touched, and not when it is made.

**Test.** `tests/cases/mlockall-fills-the-whole-arena`. The rank holds 21 MB.
