# Fortran kept the handle of a file that was closed after a loss

**How it showed.** `MPI_File_close` failed and freed the file, but the handle kept its number, which the next file got. Closing the old handle closed that one. `MPI_Comm_disconnect` kept its handle too.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI's bindings write a handle back only after a success.

**Fix.** The two bindings are wrapped, and make the handle null if the call in C has freed the object.

**Cost.** None.

**Test.** The case of this name.
