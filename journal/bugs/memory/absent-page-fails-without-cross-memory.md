# An absent page failed without cross-memory access

**How it showed.** With `ORRERY_CROSS_MEMORY=off`, a sound page that userfaultfd had yet to fill gave `bad_buffer` to a read, an atomic and a receive of 16 KB.

**Found by.** A tester of the core.

**Cause.** The agent goes through `/proc/PID/mem` then. The kernel's fault there may not wait for userfaultfd, so the call failed, which was taken for a bad buffer.
It is the agent's half of [an earlier bug](absent-page-is-refused-as-a-bad-buffer.md).

**Fix.** If that call fails for memory that has the right, the agent asks the rank to fault the pages in, and goes on from where it stopped. A thread of the rank, the pager, does that.
The keeper must never wait for a page, and a rank may have no courier. To the rest of the agent it is a slow page like any other.

**Cost.** A rank that is asked gets one more thread, and its first such page waits up to 125 ms for the keeper to start that. A page that is mapped but can't be had, as past the end of a file, is refused as much later.

**Test.** `tests/cases/absent-page-fails-without-cross-memory`.
