# An unrelated error hid a later loss from MPI_Finalize

**How it showed.** `MPI_Comm_spawn` was refused, with nobody lost. Later a send to a rank that was then killed succeeded, and so did `MPI_Finalize`.

**Found by.** The independent test of MPI, by a model.

**Cause.** Any `MPI_ERR_OTHER` or `MPI_ERR_INTERN` on a communicator counted as the report of a loss.

**Fix.** It counts only for a call that needs other ranks, and only if somebody is lost or the communicator is broken.

**Cost.** None.

**Test.** The case of this name.
