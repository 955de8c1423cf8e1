# An MPI rank can still run alone, unseen, behind a wrapper

**Open.** It is what the [search for singletons](../../finding-singletons.md) can't see, and was found by its author.

**Cause.** A singleton never calls the launcher, and leaves no trace that names it. So the launcher must inspect it while it runs. That fails in these cases:

- The program has a static MPI and no symbol table, so nothing says where MPI's variables are.
- The launcher may not read the process's memory, as behind `sudo`, or the process is not its descendant, as behind `docker run` or `ssh`.
- The launcher doesn't run between `MPI_Init` and the end of the process, which takes tens of milliseconds at the least.

**Why it stays.** Each mechanism that would hold the process until the launcher has looked, which are seccomp, `ptrace` and a preloaded library, breaks programs that aren't MPI.

A program that itself links MPI is not searched, as it has no wrapper. If it clears its own environment before `MPI_Init`, it has asked to be a singleton.

**Test.** `tests/cases/mpi/mpi-rank-runs-alone-unseen-behind-a-wrapper`.
