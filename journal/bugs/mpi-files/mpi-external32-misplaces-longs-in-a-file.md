# A view in external32 misplaced longs

**How it showed.** Four ranks wrote their parts of an array of `MPI_LONG` through a view in `external32`. Reading it back gave zeros and misplaced numbers, with no error. Open MPI 4.1.4 does the same under `mpirun`.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Cause.** Open MPI converts each long to 4 B, but lays out the view by the 8 B that it has in memory.

**Why the checks missed it.** `external32` had been tested only with types that keep their size.

**Fix.** Open MPI gets twins of the view's types, which are made by the same constructors from 32-bit integers. So displacements in elements shrink, and those in bytes stay, as MPI asks.
`MPI_File_get_view` still gives the program's own types.

Refusing such a view would have been shorter. But one rank that only writes its longs in order had a right file before, and [counts and the shared pointer](mpi-external32-miscounts-longs.md) were wrong through a view of bytes too.

**Cost.** A file that an earlier version wrote at offsets through such a view has holes, and has to be read with twice those offsets.

**Test.** The case of this name.
