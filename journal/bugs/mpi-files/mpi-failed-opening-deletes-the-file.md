# An opening that failed deleted the file

**How it showed.** `MPI_File_open` with `MPI_MODE_EXCL` and `MPI_MODE_DELETE_ON_CLOSE` failed because the file existed, and deleted it.

**Found by.** The work on [members whose modes differ](mpi-members-that-differ-in-a-call-on-a-file-go-on.md), by a model.

**Cause.** Open MPI closes the handle of a failed opening like any other.

**Fix.** A failed opening clears that bit of the mode.

**Cost.** A file that the opening has created at some members before it failed at others stays.

**Test.** The case of this name.
