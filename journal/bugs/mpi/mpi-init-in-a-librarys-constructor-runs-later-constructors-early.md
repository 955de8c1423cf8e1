# MPI_Init in a library's constructor ran later constructors early

**How it showed.** A library called `MPI_Init` in a global constructor. Those of the libraries that depend on it ran in the midst of that call, so the job computed with 0 and ended with 0, on both transports.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [The search for profilers](mpi-profiler-fails-a-broadcast-where-entries-stay.md) opened every loaded library to look up a name. Even with `RTLD_NOLOAD`, that runs the constructors that are still to come.

**Fix.** It reads each library's own table of symbols, and opens none.

**Cost.** None.

**Test.** The case of this name.
