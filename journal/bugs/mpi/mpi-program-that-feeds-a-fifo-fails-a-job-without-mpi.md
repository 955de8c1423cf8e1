# An MPI program that fed a named pipe failed a job without MPI

**How it showed.** A job without MPI reads its input from a FIFO, which the user fills with a serial tool that is built on MPI: `./producer > input & orrery run -- ./script`. Every rank gets the right answer and ends with 0, but the job ends with 1, saying that the producer's "wrapper has removed the PMIX_* or PMI_* variables". No rank has started the producer, and it has no wrapper. At 1eade504 the job ended with 0.

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** [The search outside the job](mpi-rank-runs-alone-behind-a-daemon-or-as-another-user.md) took any singleton that writes to a rank's pipe for that rank's program.

**Why the checks missed it.** Its author had accepted this as a cost, and guessed wrongly that it was rare.

**Fix.** A named pipe counts only if two ranks of the machine each read from a copy of their own of the same program. A pipe without a name still counts by itself. Going by the process's age was argued against, as a daemon may start it first.

**Cost.** Behind named pipes, a job with one rank on each machine is missed. A job without MPI still fails if the same serial MPI tool fills a named pipe for each of two ranks, which looks exactly like the daemon.

**Test.** The case of this name.
