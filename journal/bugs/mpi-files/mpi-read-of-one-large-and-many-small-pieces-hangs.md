# A read of one large and many small pieces hung

**How it showed.** With no fault, `MPI_File_iread` with a type of one array of 68 MB and 50,000 single words never returned, on both paths. A plain `mpirun` reads that. `MPI_File_read_all` hung too, as it does under `mpirun`.

**Found by.** A tester of MPI's files.

**Cause.** Nonblocking reads had come to use Open MPI's blocking ones. Those sieve if the pieces are small on average, and never get past a piece that is longer than their buffer of 64 MB.

**Fix.** The pieces go to Open MPI in portions, and a piece of over 1 MB goes by itself.

**Cost.** A system call for each such piece. That was not timed.

**Test.** `tests/cases/mpi-read-of-one-large-and-many-small-pieces-hangs`.
