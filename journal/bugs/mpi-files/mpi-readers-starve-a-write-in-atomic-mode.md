# Readers starve a write in atomic mode

**How it showed.** Seven ranks read a block of 4 MB in atomic mode until they see the one write of an eighth. That write waited until they gave up after 10 s, in 3 of 3 jobs on each path, which breaks P14 and P1. With a block of 4 KB it took 32 ms, and 524 ms over Orrery. It is a regression of aff032d: with the mode off, or in a build from before it took locks, a write of 1 MB took under 1 ms.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** The system grants a lock for reading even while one for writing is wanted. The locks of the readers overlap, so the range is never free, whether the writer waits with `F_SETLKW` or polls with `F_SETLK`.

**Fix.** A rank that is refused a lock puts up a sign while it waits: a shared lock on an image of its range, far beyond any data. A newcomer who sees a sign gives way. It only looks,
so readers can't keep a writer from the sign as they could from a gate. A waiter may be stopped, so a newcomer goes ahead once it has seen the lock free 20 times. Both paths now use
the one loop in `src/mpi/io/file_lock.cpp`.

**Cost.** Three more system calls for each lock. A contended lock changes hands after a pause of 100 us, where its last holder used to take it again at once. While a waiter is stopped, each access to its
bytes has 20 such pauses: three survivors made about 140 calls a second each, instead of 13,000.
With four ranks on the default path, a round of 4 KB writes takes 131 us instead of 22 if they overlap, and 18 us instead of 5 if not (medians of three, on a busy host).
On the default path, an access in atomic mode now fails if the file system has no locks, where it used to go without.

**Test.** `tests/cases/mpi-readers-starve-a-write-in-atomic-mode`.
