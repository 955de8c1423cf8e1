# MPI_Finalize crashed in a global's destructor

**How it showed.** A program that only calls MPI_Init in main, and MPI_Finalize in the destructor of a global object, dies of SIGSEGV there, on both transports. So does one that gives `atexit` its handler before MPI_Init. With a nonblocking collective in that place too, the heap is damaged, and the rank can abort or hang. All run under mpirun.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** The components are loaded inside `MPI_Init`, so `exit` destroyed their globals before any older object of the program. `MPI_Finalize` then walked a freed vector, and stored through what it found there.

**Why the checks missed it.** Every test called `MPI_Finalize` from `main`.

**Fix.** The components have no global with a destructor, by [the rule for all that a rank loads](../team/global-team-crashes-at-exit.md).

**Cost.** A few KB are never freed.

**Test.** The case of this name, and `no_exit_time_destructors`.
