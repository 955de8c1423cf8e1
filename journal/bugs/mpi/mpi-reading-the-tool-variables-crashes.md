# Reading the tool interface's variables crashed

**How it showed.** A program opened the tool interface before `MPI_Init`, and later died of SIGSEGV as it read `opal_common_ucx_verbose`. It does under `mpirun` too.

**Found by.** The independent test of MPI, by a model.

**Cause.** The interface loads all components, and `MPI_Init` unloads those that are left out. A library that only they use goes with them, but its variables stay registered.

**Fix.** If the interface is open at the start of `MPI_Init`, a hook keeps Open MPI 4's common libraries loaded.

**Cost.** Their memory, in such a process.

**Test.** The case of this name.
