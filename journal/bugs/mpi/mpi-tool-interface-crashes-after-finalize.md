# MPI_T_finalize crashed after MPI_Finalize

**How it showed.** A program that closed the tool interface after `MPI_Finalize`, as MPI allows, died of SIGSEGV. It does under `mpirun` too with Open MPI 4.1.4, though not with 5.0.7.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The last `MPI_T_finalize` closes every framework, and calls into a component that `MPI_Finalize` has unloaded.

**Fix.** If the interface is open at the start of `MPI_Finalize`, a hook takes one more reference to the frameworks and to Open MPI's utilities. `MPI_T_finalize` then only counts down.

**Cost.** Such a process keeps that memory until it ends.

**Test.** The case of this name.
