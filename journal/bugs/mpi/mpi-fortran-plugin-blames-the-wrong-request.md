# A plugin in Fortran blamed the wrong request

**How it showed.** In Fortran code that was loaded after `MPI_Init`, `MPI_Waitany` reported a dead rank's receive with the index of a live rank's request.

**Found by.** The independent test of the fixes to MPI's waits and collectives, by a model.

**Cause.** The waits for Fortran were wrapped in `MPI_Init`, and only if their library was loaded by then.

**Fix.** `MPI_Init` loads that library from the folder of libmpi, and keeps it loaded.

**Cost.** Over Orrery, a program without Fortran loads one more library.

**Test.** The case of this name.
