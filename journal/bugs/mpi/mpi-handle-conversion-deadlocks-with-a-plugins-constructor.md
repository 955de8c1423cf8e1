# The conversion of a handle deadlocked with a plugin's constructor

**How it showed.** A plugin's constructor called `MPI_Comm_c2f` while another thread did, and both waited for ever, on either transport.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [The look for Fortran's bindings](mpi-deep-bound-fortran-plugin-ignores-in-place.md) called the dynamic linker under a mutex. A constructor holds that linker's lock, and waited for the mutex.

**Fix.** The look takes no mutex around the linker. Only the mending itself does, and another thread waits at most a second for that. Not waiting at all would let a thread run a function while its entry is changed.

**Cost.** A constructor that converts a handle just while the bindings are mended is held up for that second.

**Test.** The case of this name.
