# The endpoints of spawned processes lost their parent

**How it showed.** Under Open MPI 5's mpirun, a program starts a worker with MPI_Comm_spawn, and both open endpoints and trade their addresses. Their send and receive fail with `peer_unreachable`, on one host and without a fault. That worked at 1eade504, and still does under Open MPI 4's mpirun.

**Found by.** The independent test of the fixes to jobs' secrets, by a model.

**Cause.** [Each job's secret](../security/jobs-under-slurm-share-one-secret.md) was derived from its PMIx namespace, which Open MPI 5's mpirun numbers anew for each spawn.

**Why the checks missed it.** No test spawned under that mpirun.

**Fix.** That number is left out.

**Cost.** None.

**Test.** The case of this name.
