# MPI_Accumulate of MPI_REAL16 gave wrong sums

**How it showed.** On both paths, adding 1.5 twice to 2 in Fortran's quadruple precision succeeded and left 2.

**Found by.** A tester of the client libraries.

**Cause.** Windows use Open MPI's table of operators, which takes those 16 bytes for an x87 long double.

**Fix.** Windows do the arithmetic of `MPI_REAL16` and `MPI_COMPLEX32` themselves. Reductions of those types are Open MPI's own, and stay wrong as under a plain `mpirun`:
see [its page](open-mpi-has-wrong-answers-of-its-own.md).

**Cost.** None.

**Test.** `tests/cases/mpi-accumulate-of-real16-gives-wrong-sums`.
