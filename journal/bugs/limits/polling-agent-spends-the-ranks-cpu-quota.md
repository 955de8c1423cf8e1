# A polling agent spent the ranks' quota of processor time

**How it showed.** Two ranks under a quota of two cores, with a third core in sight, were throttled all the time.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** The layout knew no quota. The doctor and the agent read only the top of the unified hierarchy.

**Fix.** `GroupLimits` reads every group from the process up, in both versions, wherever they are mounted. A machine uses no more spare cores than [its quota pays for](../../choosing-cores.md).

**Cost.** A few files are read at the start of a launcher and of an agent.

**Test.** The case, `ControlGroups.*` and `Layout.AQuotaLimitsTheSpareCores`.
