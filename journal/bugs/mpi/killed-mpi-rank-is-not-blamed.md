# A killed MPI rank was not blamed

**How it showed.** Over Orrery, a rank that held 300 MB was killed with SIGKILL. Its peer's `MPI_Recv` failed, and that rank aborted. The launcher named only the peer, and exited with 16, in 16 of 16 runs.

**Found by.** A tester of the operator's tools.

**Cause.** The agent sees a death when it begins, and the launcher only once the kernel has freed the memory. [The agent's early word](../launch/wrong-rank-is-blamed.md) covered only native ranks, as an MPI rank has only further endpoints. So the stop asked the dying rank to end, and its failure didn't count.

**Fix.** The agent also tells its launcher of the death of a further endpoint, with the rank that its process was launched as. Closing such an endpoint is no news.

**Cost.** The limit of 2 s is as for native ranks: one whose death takes longer is not blamed. If a rank's child dies with an endpoint open, the rank counts as departing for those 2 s.

**Test.** `tests/cases/killed-mpi-rank-is-not-blamed`.
