# Two threads mended the bindings for Fortran twice

**How it showed.** One thread noticed late Fortran code in `MPI_Comm_c2f` and another in `MPI_Comm_f2c`. The waits were wrapped twice, and called themselves until SIGSEGV, in 20 of 25 jobs.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** The mutex was a static variable of a generic lambda, so each of the four functions had its own.

**Fix.** There is one mutex, since [the fix of the deadlock](mpi-handle-conversion-deadlocks-with-a-plugins-constructor.md).

**Cost.** None.

**Test.** The case of this name.
