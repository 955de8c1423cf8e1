# Another job never heard of a replaced agent

**How it showed.** The survivor's send to another job succeeded, but that job had lost it for good, so the answer never came.

**Found by.** The audit of 99c9612.

**Cause.** A machine of another job was known by its agent's incarnation, so the successor was one more stranger. Nor did the successor know whom to tell.

**Fix.** Such a machine is known by its job, place and launcher, so a successor replaces it like any other. The new agent finds those machines in [the ledger](../../the-ledger.md) and links to them at once. It also answers beats meant for its predecessors, in case both sides have new agents. What is posted for an address from a later agent [waits for that agent's answer](../collectives/making-a-group-waits-behind-a-cut.md).

**Cost.** None beyond the ledger's.

**Test.** `Ledger.AnotherJob*`, `Ledger.TwoJobs*`, `Ledger.AnAddress*`.
