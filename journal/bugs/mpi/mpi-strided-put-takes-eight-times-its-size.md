# A strided MPI put takes eight times its size in memory

**How it showed.** An MPI_Put of 64 MB with a vector type of single floats takes 500 MB more at its origin. Where those can't be had, the rank aborts on an uncaught std::bad_alloc, even with MPI_ERRORS_RETURN. Under mpirun the same put takes no memory to speak of, and a twentieth of the time.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** Before the first record left, every block of the target's, the origin's and the result's type was listed in 16 B, in a vector that doubles.

**Fix.** `Cursor` in src/mpi/pieces.cpp keeps Open MPI's walk over the type, and lists 2,048 pieces at a time. Puts, gets and accumulates share it, in records and in place. The put now takes 5 MB.

**Cost.** A target's type with more pieces is walked once more, for its bounds. For an accumulate in place, each type is also walked for its alignment.

**Test.** The case of this name.
