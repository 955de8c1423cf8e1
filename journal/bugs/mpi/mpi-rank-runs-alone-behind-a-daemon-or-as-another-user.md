# An MPI rank ran alone behind a daemon, or in an interpreter of another user

**How it showed.** If a daemon started the program for a rank, or Python loaded MPICH as another user, each rank ran as a world of one, and the job ended with 0.

**Found by.** The author of the search, a model.

**Cause.** The [search](../../finding-singletons.md) looked only below the launcher. Of another user's process it judged only the file, which for Python has no MPI.

**Why the checks missed it.** It was an open case. A search of the whole host had stopped an unrelated program, and blaming every use of hwloc had stopped a sound one.

**Fix.** Each of those now has a second sign.

- A process outside the job counts if its output is a pipe that a rank holds, other than the launcher's own three. It is never killed. The job fails only if that rank ends without `MPI_Init`, so a serial tool may still feed an MPI job. A named pipe [takes more](mpi-program-that-feeds-a-fifo-fails-a-job-without-mpi.md).
- Another user's process counts if it has loaded the topology and has UCX's thread `async`. The names of threads are public. `strace` showed both signs in `MPI_Init` of MPICH 4 and 5, neither before it, and only the first for hwloc alone.

Watching MPI's libraries with inotify was argued against, since any other job on the host would set that off. [A daemon that relays the output through a socket](mpi-rank-runs-alone-behind-a-socket.md) is still missed.

**Cost.** While a script's ranks have not called `MPI_Init`, the watcher uses up to a quarter of a core for a second after anybody on the host has read the topology. A job without MPI fails if two ranks each read a named pipe from their own copy of a serial MPI program. So does another user's program that uses both hwloc and UCX.

**Test.** The case of this name. `mpi-rank-runs-alone-as-another-user-in-another-folder` has the sound pipelines.
