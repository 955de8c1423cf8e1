# Each post on a lazy shared page read smaps

No release had this bug.

**How it showed.** A program had its own handler for SIGSEGV, and a shared mapping that an unprivileged userfaultfd supplied. 200 sends of 64 B from its absent pages took 3.8 to 7.7 s, and 0.08 s before [the fix that caused this](page-past-a-files-end-crashes-a-thread-that-blocks-signals.md).

**Found by.** The independent test of that fix, by a model.

**Cause.** Each such page had the mapping's flags read from `/proc/self/smaps`, which takes 19 to 39 ms for each GB that is resident.

**Fix.** The process remembers the last 256 mappings that it has found to be lazy, by their inode and their bounds.

**Cost.** The first such page of each mapping still pays for one reading. If the mapping loses its userfaultfd later, a page past its file's end crashes such a thread.

**Test.** The case of this name.
