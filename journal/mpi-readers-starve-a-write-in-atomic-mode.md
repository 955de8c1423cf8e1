# Readers starve a write in atomic mode

**How it showed.** Seven ranks read a block of 4 MB in atomic mode until they see the one write of an eighth. That write waited until they gave up after 10 s, in 3 of 3 jobs on each path, which breaks P14 and P1. With a block of 4 KB it took 32 ms, and 524 ms over Orrery. It is a regression of aff032d: with the mode off, or in a build from before it took locks, a write of 1 MB took under 1 ms.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** The system grants a lock for reading even while one for writing is wanted. The locks of the readers overlap, so the range is never free, whether the writer waits with `F_SETLKW` or polls with `F_SETLK`.

**Fix.** None yet. Each access could first pass a gate, such as an exclusive lock on one byte beyond any data, which a writer keeps while it waits. That was not tried.

**Cost.** None.

**Test.** `tests/cases/mpi-readers-starve-a-write-in-atomic-mode`, which is marked as open.
