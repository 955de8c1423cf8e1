# An MPI rank ran alone behind a daemon that relays its output through pipes

**How it showed.** A daemon started an MPI program for each rank, and another process passed its output on to the rank's named pipe. Each ran as a world of one, and the job ended with 0.

**Found by.** The author of the [search for singletons](../../finding-singletons.md), a model.

**Cause.** The search looked only at the process that writes to the rank's pipe.

**Fix.** It goes up the pipeline, from each such process to those that write to its input. One that is found so counts only if two ranks each have a copy, as behind a named pipe. [A relay through a socket](mpi-rank-runs-alone-behind-a-socket.md), as with `docker run` or `ssh`, is still missed.

**Cost.** A job without MPI fails if two ranks are each fed by a pipeline from their own copy of a serial MPI tool.

**Test.** The case of this name held in 30 of 30 runs on a busy host.
