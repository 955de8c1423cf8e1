# A late Fortran plugin crashed a thread in MPI_Comm_size

**How it showed.** The first call into Fortran code that had been loaded after `MPI_Init` made another thread die of SIGSEGV in `MPI_Comm_size`.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [The mend of the exchange among neighbours](mpi-fortran-neighbour-alltoallw-fails-on-a-small-grid.md) changed that function's entry when the bindings were noticed, while threads could be in it.

**Fix.** The entry is changed in `MPI_Init`.

**Cost.** `MPI_Comm_size` passes through one more function in every program.

**Test.** The case of this name.
