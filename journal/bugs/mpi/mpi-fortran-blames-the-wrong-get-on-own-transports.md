# Fortran blamed the wrong get on Open MPI's own transports

**How it showed.** An `MPI_Rget` from a dead rank failed. Fortran's `MPI_Waitany` gave the index of the request before it, and kept the freed handle.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI's bindings convert nothing after an error, and [the mend for that](mpi-waits-in-fortran-blame-the-wrong-request.md) took the error only over Orrery.

**Fix.** It does so on both transports. A wait or test for any request now frees only the one that it reports there too, since the binding would have kept the handles of the others.

**Cost.** One more function in those two calls.

**Test.** The case of this name.
