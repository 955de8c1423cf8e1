# A window failed after the program had cleared its environment

**How it showed.** A program called `clearenv` after `MPI_Init`, and its first window then failed. A plain `mpirun` runs it.

**Found by.** A tester of the MPI components.

**Cause.** A rank finds its agent by variables, and read them only with its first window.

**Fix.** The component remembers Orrery's variables in `MPI_Init`, and sets those that are missing while it opens its endpoint.

**Cost.** Only in such a program, the first window changes the environment for a moment, which another thread must not read meanwhile.

**Test.** `MpiWindows.AProgramMayClearItsEnvironment`.
