# A second MPI process of one rank hung the job

**How it showed.** A rank of Open MPI ran another MPI program with `system`, which inherited its environment. With Open MPI 4.1.4 the tool failed and the job hung in `MPI_Finalize`. With 5.0 the tool hung. It was found by trying the launcher as a user would.

**Cause.** libpmix accepts several clients under one rank's name, and then counts them in its fences.

**Fix.** The second connection stops the job with a reason, as it already did under PMI-1. Refusing only that connection was not tried, since Open MPI 5 takes an unreachable server as leave to run alone.

**Also found.** A wrapper that changed the user made MPICH 4 die of `SIGPIPE`, with no word of why. The launcher now says once that it has refused another user's process.

**Also seen.** In 1 of 20 jobs on a busy host, a survivor of MPICH 4 aborted before the killed rank's machine had reaped that rank, and the launcher named the survivor. That has [a page of its own](mpich-survivor-is-named-for-a-killed-rank.md).

**Cost.** A rank that runs another MPI program between `MPI_Init` and `MPI_Finalize` must clear that one's environment, or the job stops.

**Test.** `PmixServer.ASecondMpiProcessOfOneRankStopsTheJob` and `PmixPort.AnotherUserCannotAbortTheJob`.
