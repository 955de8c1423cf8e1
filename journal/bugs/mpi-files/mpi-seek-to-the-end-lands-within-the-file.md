# A seek to the end landed within the file

**How it showed.** With a view of ints on a file that had 25 of them, `MPI_File_seek` to `MPI_SEEK_END` gave position 1, so an append would overwrite the data. Of 96 seeks of both pointers, 55 were wrong.

**Found by.** A reading of Open MPI's calls on files.

**Cause.** Open MPI mixes up bytes, units and copies of the view's pattern. For the shared pointer it ignores the view.

**Fix.** `src/mpi/io/view.cpp` counts the view's bytes before the end of the file, for both pointers and on both paths.

**Cost.** None.

**Test.** `tests/cases/mpi-seek-to-the-end-lands-within-the-file`.
