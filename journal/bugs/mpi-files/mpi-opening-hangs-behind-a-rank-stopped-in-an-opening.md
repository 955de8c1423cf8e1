# An opening hung behind a rank that was stopped in an opening

**How it showed.** Over Orrery, rank 1 of 3 was stopped within `MPI_File_open`. The survivors got their error, made a communicator and opened the file on that. Both still waited after 15 s, in 3 of 3 jobs.
The program picks the moment. The lock is held only from one system call to the next, so a stop by chance is rare.

**Found by.** A tester of MPI's files.

**Cause.** In each opening, Open MPI's component `lockedfile` tries locks on `NAME.locktest.RANK` with a blocking `F_SETLKW`. The old rank 2 is now rank 1, and waits for the stopped rank's lock.

**Fix.** Over Orrery, each rank removes that file before it opens, so Open MPI makes a new one. Two ranks of one number that open the same name at the same moment, on different communicators,
can still meet in it.
[Orrery's own component](mpi-threads-that-open-one-file-share-one-pointer.md) for the pointer has since replaced this.

**Cost.** One removal for each rank and opening. That was not timed.

**Test.** `tests/cases/mpi-opening-hangs-behind-a-rank-stopped-in-an-opening`. Both survivors must succeed.
