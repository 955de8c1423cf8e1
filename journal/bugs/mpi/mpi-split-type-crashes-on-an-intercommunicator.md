# MPI_Comm_split_type crashed on an intercommunicator

**How it showed.** `MPI_Comm_split_type` crashes on an intercommunicator, as it does under `mpirun`.

**Found by.** A tester of the MPI components, a model.

**Cause.** Open MPI makes an allreduce in place there, which an intercommunicator doesn't have.

**Fix.** The union of the two groups is split by type. Each part gives a colour, by which the intercommunicator is split.

**Cost.** None.

**Test.** The case of this name.
