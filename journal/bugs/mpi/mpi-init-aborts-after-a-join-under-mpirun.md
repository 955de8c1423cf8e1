# MPI_Init aborted after a join under mpirun

**How it showed.** A program called `Job::join` and then `MPI_Init`, which aborted with "getting local rank failed".

**Found by.** The audit of 99c9612.

**Cause.** The join ends its PMIx session. A client of libpmix 4.2 that connects for a second time no longer finds its facts in the server's shared memory.

**Fix.** Having ended its session, the join sets `PMIX_MCA_gds=hash`, with which a later client in the process is sent a copy of those facts. Keeping the
session until the process exits was the other way. But mpirun and Slurm end the whole job for a process that dies or calls `_exit` with one open, so no native
job could have outlived a rank.

**Cost.** The join changes that one variable of the process's environment. An MPI that starts after it keeps its own copy of the job's facts in each rank.

**Test.** `tests/cases/mpi-init-aborts-after-a-join-under-mpirun`.
