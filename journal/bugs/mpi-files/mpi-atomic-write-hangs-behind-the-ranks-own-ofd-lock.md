# In atomic mode, a write hung behind the rank's own lock of an open file

**How it showed.** With no fault, a rank locked its file with `F_OFD_SETLK` and wrote to it in atomic mode. The write never returned, on both paths. Under a plain `mpirun` it does.

**Found by.** A tester of the provider.

**Cause.** [The lock of atomic mode goes around the process's own](mpi-write-hangs-behind-the-ranks-own-lock.md), which it knew by their process id. The system names none for a lock of this kind.

**Fix.** After a refusal, the rank looks in `/proc/self/fdinfo` at the locks of its other descriptors of that file, and goes around those too. It leaves out the descriptors through which MPI is locking at that moment.
A lock for reading is raised through the descriptor that has it. The write fails with `MPI_ERR_IO` if that can't be: the descriptor is not open for writing, or the program has a second lock for reading on those bytes.

**Cost.** An access in atomic mode that has to wait looks once at all of the process's descriptors. That was not timed.

**Test.** The case of the same name. It also looks at each byte's lock during and after a write.
