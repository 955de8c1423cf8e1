# A nonblocking read past the end of a file hangs

**How it showed.** One rank asks `MPI_File_iread_at` for 20 words of a file that has 16. The request had not ended after 5 s, in 3 of 3 jobs on each path, which breaks P14. It is no regression: a plain `mpirun` hangs too, but docs/mpi.md does not list it.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** It seems that Open MPI's component `posix` asks for the rest of a short read for ever.

**Fix.** Orrery takes over the reads and writes of every file, on both paths, in `src/mpi/io/data_access.cpp`. It offers no nonblocking ones, so Open MPI makes them in their call.
Looking at the file's size first would have left a race, and [short writes](mpi-write-that-does-not-fit-succeeds-or-hangs.md).

**Cost.** Nonblocking and split calls on a file no longer overlap with computing.

**Test.** `tests/cases/mpi-nonblocking-read-past-the-end-hangs`.
