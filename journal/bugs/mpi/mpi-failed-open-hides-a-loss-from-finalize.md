# A failed opening hid a loss from MPI_Finalize

**How it showed.** After a death, an `MPI_File_open` on `MPI_COMM_SELF` failed for its path, or a window there for its size. `MPI_Finalize` then succeeded, though no call had reported the loss.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [An earlier fix](mpi-unrelated-error-hides-a-later-loss-from-finalize.md) still counted any `MPI_ERR_OTHER` on a file, and any error of a collective, once somebody was lost.

**Fix.** A call on a file counts only where it has met a loss, which it notes by itself. A collective's error of another code counts only if its communicator is broken, or in `MPI_Intercomm_create`. So does any error of a collective with one member, such as a duplicate whose copy function fails.

**Cost.** None.

**Test.** The case of this name.
