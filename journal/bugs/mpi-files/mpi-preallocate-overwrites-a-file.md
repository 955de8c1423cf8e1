# MPI_File_preallocate overwrote a file

**How it showed.** On a file of 36 MB the call succeeded, and the last 4 MB had been replaced. In a small file the new space held a copy of the old data.

**Found by.** A reading of Open MPI's calls on files.

**Cause.** Open MPI reads the file and writes it back, through the root's view and pointer, and without going back between the two.

**Fix.** On both paths the root calls `posix_fallocate`, after a barrier, and every member gets its outcome.

**Cost.** None that was measured.

**Test.** `tests/cases/mpi-preallocate-overwrites-a-file`.
