# MPI_Waitall seemed to hang with threads

**How it showed.** Over Orrery and with `MPI_THREAD_MULTIPLE`, a wait for 400,000 receives had not ended after 40 s.

**Found by.** A tester of the MPI components.

**Cause.** [Our own wait](mpi-collective-hangs-after-a-loss.md) looked at every request in each turn, and a turn ends at most 64.

**Fix.** It leaves the finished ones at the front behind, and looks at 256 of the rest in a turn. That wait now takes about 2 s on the same busy host.

**Cost.** A failure among very many pending requests is seen some turns later.

**Test.** `AwaitSuccess`, which counts the looks.
