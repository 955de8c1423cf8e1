# An unrelated error made a wildcard hang

**How it showed.** After a death, a rank called `MPI_Comm_call_errhandler` with `MPI_ERR_OTHER`. Its receive from any source then waited for ever.

**Found by.** The independent test of MPI, by a model.

**Cause.** That [passed for the report of the loss](mpi-unrelated-error-hides-a-later-loss-from-finalize.md).

**Fix.** The same. The calls that count are listed, and not those that don't, since one that is overlooked then only fails a wildcard once more.

**Cost.** None.

**Test.** The case of this name.
