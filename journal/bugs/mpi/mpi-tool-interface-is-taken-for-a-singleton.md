# A program that used only the tool interface was taken for a singleton

**How it showed.** An MPICH program that uses only the tool interface (MPI_T_*), and never calls MPI_Init, is killed behind `env -i`. The job ends with 1, and the launcher says that it "would run MPI as a job of one rank". The standard allows MPI_T without MPI_Init.

**Found by.** The independent test of the guards, by a model.

**Cause.** `MPI_T_init_thread` sets the variables of MPICH that the search took as the sign of `MPI_Init`.

**Why the checks missed it.** The sound programs of the older cases only asked for the library's version.

**Fix.** The process must also have loaded the topology, started a thread or have a socket. Under `strace`, the tool interface of MPICH 4 and 5 loaded no topology. The topology comes first in `MPI_Init`, so the search loses little of its lead.

**Cost.** Not measured.

**Test.** The case of this name.
