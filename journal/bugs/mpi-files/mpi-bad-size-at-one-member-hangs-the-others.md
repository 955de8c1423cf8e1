# A bad size at one member of MPI_File_set_size hangs the others

**How it showed.** One member passes a negative size to MPI_File_set_size, and gets an error. The others stay in that call for as long as it makes no further call on the file.

**Found by.** The independent test of the fixes to windows, links and leaves, by a model.

**Cause.** By reading: Open MPI compares the sizes with a broadcast, and the member that differs returns after that. count_call (src/mpi/io/refusals.cpp) tells the others only of a call that has begun no collective.

**Fix.** None has been tried.

**Test.** The case of this name, which is expected to fail.
