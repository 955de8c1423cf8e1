# A nonblocking read past the end of a file hangs

**How it showed.** One rank asks `MPI_File_iread_at` for 20 words of a file that has 16. The request had not ended after 5 s, in 3 of 3 jobs on each path, which breaks P14. It is no regression: a plain `mpirun` hangs too, but docs/mpi.md does not list it.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** It seems that Open MPI's component `posix` asks for the rest of a short read for ever.

**Fix.** None yet. A blocking read gives 16 words, and so does this one in atomic mode, where it ends in its call. So a read that reaches past the end could be made in its call.

**Cost.** None.

**Test.** `tests/cases/mpi-nonblocking-read-past-the-end-hangs`, which is marked as open.
