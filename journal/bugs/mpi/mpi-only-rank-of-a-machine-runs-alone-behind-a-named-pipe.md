# A machine's only MPI rank runs alone behind a daemon and a named pipe

**How it showed.** If a daemon starts each rank's MPI program without the rank's environment, with its output in a named pipe, the launcher notices only on a machine with two such ranks. With one on each machine, each runs as a job of its own, and the status is 0.

**Found by.** The author of a related fix, a model.

**Cause.** A named pipe counts only if two ranks of a machine each read from their own copy of the program. A single one looks like a serial tool that feeds a job without MPI.

**Fix.** A machine tells the hub of its only such process, and the hub stops the job if it hears of two copies of one program. Counting every named pipe [had failed a sound job](mpi-program-that-feeds-a-fifo-fails-a-job-without-mpi.md).

**Cost.** A job without MPI fails if the same serial MPI tool fills a named pipe on each of two machines, as it already did for two ranks of one. Copies are told apart by their processes' ids, so two on different hosts that have the same id count as one.

**Test.** The case of this name held in 30 of 30 runs on a busy host.
