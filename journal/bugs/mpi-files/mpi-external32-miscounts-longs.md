# Counts, extents and the shared pointer were wrong for longs in external32

**How it showed.** The same calls were made with `MPI_LONG` and with `MPI_INT32_T`, through 13 filetypes. `MPI_Get_count` differed for every one of them.

**Found by.** The developer, while fixing [the view](mpi-external32-misplaces-longs-in-a-file.md).

**Cause.** A status counted bytes of the file, and the shared pointer and `MPI_File_get_type_extent` went by bytes of memory.

**Why the checks missed it.** `external32` had been tested only with types that keep their size.

**Fix.** `src/mpi/io/representation.cpp` converts between the two, around the twelve blocking accesses of which all others are made.

**Cost.** A test of one bit for each access to a file.

**Test.** The case of this name.
