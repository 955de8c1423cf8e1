# A short read in external32 filled the buffer with garbage

**How it showed.** A read of 1,000 ints from a file of 3 counted 3, but changed the rest of the buffer. A plain `mpirun` does so too.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI converts all of its scratch buffer, however much was read into it.

**Fix.** When a read falls short, the program's buffer is copied before that conversion, and what lies beyond the count is put back afterwards. The count of an incomplete item now goes by its elements, since only some of them may shrink in the file.
Filling the scratch buffer's rest from the program's would have cut longs to 32 bits.

**Cost.** A copy of the buffer for each short read in external32. Without memory for that, the read fails.

**Test.** The case of this name.
