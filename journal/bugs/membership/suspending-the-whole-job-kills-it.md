# Suspending the whole job killed it

**How it showed.** A job on real machines, or under `srun`, ended after `scontrol suspend` or a frozen control group of about 4 s.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** Leases ran on through the pause, and nothing told an agent that the others had been paused too.

**Fix.** See [a suspended job](../../a-suspended-job.md).

**Cost.** An agent that wakes from a pause of a second or more may serve nobody for 0.1 s.

**Test.** The case, `Awakening.*`, and `simulate --suspensions`.
