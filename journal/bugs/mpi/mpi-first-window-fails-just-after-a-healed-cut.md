# The first window failed just after a cut had healed

**How it showed.** On the default path under `--on-failure continue`, a cut of 5 s healed, and all ranks passed an `MPI_Barrier`. Their first `MPI_Win_allocate` then failed at every rank, in 16 of 24 jobs.

**Found by.** A tester of the MPI components.

**Cause.** Since [an earlier fix](mpi-first-window-hangs-after-a-loss.md), the making of a window gave up as soon as the lookout missed a member. The agents may notice a return later than Open MPI's TCP does.

**Fix.** A member that is missing, and not dead, counts as lost only from 3 s after the call. Before the windows' endpoint meets the members, each waits until its agent misses none of them, since that endpoint's losses are final.

**Cost.** Making a window with a rank that is still cut off or stopped fails after 3 s, and no longer at once. That is within 5 s of the later of the fault and the call.

**Test.** `tests/cases/mpi-first-window-fails-just-after-a-healed-cut`.
