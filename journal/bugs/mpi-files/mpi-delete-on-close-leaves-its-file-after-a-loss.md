# After a loss, MPI_MODE_DELETE_ON_CLOSE leaves its file

**How it showed.** A member died, and the others closed the file. It was still there, and each survivor still had its descriptor.

**Found by.** The independent test of the clients, by a model, as a lead.

**Cause.** Open MPI's close returns at once if its barrier fails.

**Fix.** src/mpi/io/closing.cpp makes the barrier itself, and lets Open MPI go on whatever its outcome. It also removes the name, but only if that still leads to the same file, since survivors close at different times. Where files need locks, as on NFS, it leaves that to the last member, as the others would lose the data.

**Cost.** Closing a file that is to be deleted takes each member an `fstat` and a `stat`, and a second barrier if nobody is lost. The time was not measured.

**Test.** The case of this name.
