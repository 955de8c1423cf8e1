# MPI ranks ran alone behind a wrapper that clears the environment

**How it showed.** Behind `env -i`, Python's `env={}` or a script that unsets `PMI_*`, each rank was a world of one. The status was 0, and nothing was said. It was known from the work on [MPICH's ranks](mpich-ranks-run-alone.md).

**Cause.** A library finds its launcher by the environment alone. With none it starts as a singleton, and the launcher can't tell that from a program that isn't MPI.

**Fix.** The launcher searches the processes of ranks that have not called `MPI_Init`. It kills a singleton, and stops the job with the reason. [Finding singletons](../../finding-singletons.md) has the options, the cost and what is left.

**Test.** `tests/cases/mpi/mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment`.
