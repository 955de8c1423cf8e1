# MPI_File_get_byte_offset was wrong in a large view

**How it showed.** In a view whose filetype had 4 GB of data, the call succeeded with a place that was 4 GB too low. Open MPI 4.1.4 does the same under `mpirun`.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Cause.** Open MPI keeps the places and lengths of that call in 32 bits.

**Why the checks missed it.** No test had a view of over 2 GB.

**Fix.** `find_byte_of_position` replaces the call. `MPI_DISPLACEMENT_CURRENT` goes through it too.

**Cost.** None.

**Test.** The case of this name.
