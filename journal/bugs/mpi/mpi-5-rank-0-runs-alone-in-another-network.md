# Rank 0 of Open MPI 5 ran alone in another network namespace

**How it showed.** Behind `unshare -n`, the other ranks failed in `MPI_Init`, but rank 0 ran as a world of one until the job was stopped. If only rank 0 was wrapped, it ran to its end.

**Cause.** The PMIx port is on the launcher's loopback interface. Open MPI 5 takes `PMIX_ERR_UNREACH` to mean that it was started by hand.

**Fix.** The [search for singletons](../../finding-singletons.md) counts a process that has this job's PMIx namespace and another network namespace. It is killed while it is still in `MPI_Init`.
The same holds for one that has lost only `PMIX_SERVER_URI*`.

**Not chosen.** A PMIx server on a Unix socket would reach such a rank, but libpmix 4 has only TCP. The rank would also still be unable to reach its peers.

**Test.** `tests/cases/mpi/mpi-5-rank-0-runs-alone-in-another-network`.
