# A bad size at one member of MPI_File_set_size hangs the others

**How it showed.** One member passes a negative size to MPI_File_set_size, and gets an error. The others stay in that call for as long as it makes no further call on the file.

**Found by.** The independent test of the fixes to windows, links and leaves, by a model.

**Cause.** By reading: Open MPI compares the sizes with a broadcast, and the member that differs returns after that. count_call (src/mpi/io/refusals.cpp) tells the others only of a call that has begun no collective.

**Fix.** The members first compare their sizes by an allreduce, as [in the other such calls](mpi-members-that-differ-in-a-call-on-a-file-go-on.md). Counting every failed call as skipped was dropped: a full disk at one member would then break the file's collectives for good.

**Cost.** One more allreduce in the call.

**Test.** The case of this name.
