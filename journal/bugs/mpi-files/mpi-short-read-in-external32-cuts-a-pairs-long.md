# A short read in external32 cut a pair's long

**How it showed.** A file ended after the long of an `MPI_LONG_INT`, and only 6 of its 8 bytes were stored. That came with [the fix for short reads](mpi-short-read-in-external32-fills-the-buffer-with-garbage.md).

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** Where Open MPI counts no elements, the bytes were scaled by the whole item's ratio, and the rest of the buffer was put back from there. A derived type whose last element was incomplete went the same way.

**Fix.** Nothing is scaled. Whole items and whole elements count as they are in memory, and an incomplete element as it is in the file.

**Cost.** None.

**Test.** The case of this name.
