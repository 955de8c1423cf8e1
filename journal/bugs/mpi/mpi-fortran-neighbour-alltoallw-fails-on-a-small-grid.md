# In Fortran, MPI_Neighbor_alltoallw failed on a small grid

**How it showed.** Two ranks with six neighbours each got `MPI_ERR_TYPE` from a correct call, as under `mpirun`.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The bindings of all three forms convert one datatype for each member, and not for each neighbour. So with few members the call in C read past their lists, and with many they read past the program's.

**Fix.** The wrapper passes lists of one length, and has the binding's `MPI_Comm_size` give that length. A binding of Orrery's own would have needed the address of `MPI_BOTTOM` that the library was bound to.

**Cost.** A copy of both lists, and one more function in `MPI_Comm_size`.

**Test.** The case of this name.
