# Peers waited two minutes for a rank that had died under srun

**How it showed.** A rank ended after the fence of its join, but before it had attached. Slurm let the others run on, and their receives from it hung for 120 s.
The agents stayed for as long.

**Found by.** The audit of 99c9612.

**Cause.** An agent that no launcher owns heard of no exit, and gave a rank that long to attach.

**Fix.** Every rank publishes its process id before the fence, or that its join has failed already. The machine's first rank hands those to the agent, which
looks at each tick whether a process that it awaits has ended.

**Cost.** One more small key for each rank in the fence. The 120 s still apply to a rank in another process namespace than its machine's first, and to one whose
attach fails and that lives on.

**Test.** `Joins/SlurmMishap.*` in `tests/bootstrap/pmix_client_test.cpp`, and `tests/cases/peers-wait-2-minutes-for-a-rank-that-died-under-srun`.
