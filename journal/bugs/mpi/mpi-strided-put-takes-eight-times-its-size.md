# A strided MPI put takes eight times its size in memory

**How it showed.** An MPI_Put of 64 MB with a vector type of single floats takes 500 MB more at its origin. Where those can't be had, the rank aborts on an uncaught std::bad_alloc, even with MPI_ERRORS_RETURN. Under mpirun the same put takes no memory to speak of, and a twentieth of the time.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/pieces.cpp, `flatten`, lists every block in 16 B, in a vector that doubles. `Transfer::plan` in src/mpi/osc/access.cpp does that for the whole of the target's, the origin's and the result's type before the first record leaves, and nothing on the way to MPI's C call catches the exception.

**Fix.** None has been tried. The finder's idea: Let `Cursor` keep the convertor and take one record's pieces at a time, and check the bounds by the type's true extent. Gets and accumulates share the code, on both transports. Turn `bad_alloc` into MPI_ERR_NO_MEM at the entries of src/mpi/osc/module.cpp.

**Test.** The case of this name, which is marked as open.
