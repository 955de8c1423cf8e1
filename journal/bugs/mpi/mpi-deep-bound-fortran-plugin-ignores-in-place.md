# A Fortran plugin that was bound deeply had MPI_IN_PLACE taken for a buffer

**How it showed.** A program loaded its Fortran code after `MPI_Init`, with `RTLD_DEEPBIND`. An allreduce in place of 21 and 21 succeeded with 0.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** [The fix for waits in plugins](mpi-fortran-plugin-blames-the-wrong-request.md) loaded the bindings in every `MPI_Init`. That bound them to libmpi's copy of `MPI_IN_PLACE`, and the plugin passed its own.

**Fix.** The bindings are neither loaded nor kept loaded. In a program that isn't linked with them, each conversion of a communicator's or a request's handle looks whether a library has been loaded since, and mends them then. A handle must be converted before Fortran can wait for it.

**Cost.** Such a conversion takes the dynamic linker's lock. If a plugin's very first call is a wait, for a request whose handle was converted before it was loaded, that one call is as in Open MPI.

**Test.** The case of this name.
