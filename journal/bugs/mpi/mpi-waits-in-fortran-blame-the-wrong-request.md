# MPI's waits in Fortran blamed the wrong request

**How it showed.** In Fortran, MPI_Waitany reports a dead rank's failed receive with the index of the request before it, which is a live rank's and is still pending. MPI_Waitall gives an error, but fills in no status, so nothing says which request failed. Both leave the handle of the freed request as it was.

**Found by.** The independent test of the clients, by a model.

**Cause.** Open MPI's Fortran bindings convert the index, the statuses and the handles only if the C call has succeeded. After a loss, C's index from 0 is left in Fortran's variable. src/mpi/pml/waits.cpp mends only the calls of C.

**Fix.** Fortran's nine waits and tests are wrapped. Within one, the call in C runs the error handler and then returns success, so that Open MPI converts the index, the statuses and the handles. The wrapper puts the error in afterwards. Bindings that are loaded only after `MPI_Init` were [a bug of their own](mpi-fortran-plugin-blames-the-wrong-request.md).

**Cost.** None.

**Test.** The case of this name.
