# MPI_Pack_external_size counted longs double

**How it showed.** It gave 32 B for four longs, of which `MPI_Pack_external` made 16. A plain `mpirun` does so too.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI gives the size in memory.

**Fix.** The function is replaced, and gives the size that files go by. A buffer of just that size is enough for packing and unpacking.

**Cost.** None.

**Test.** The case of this name.
