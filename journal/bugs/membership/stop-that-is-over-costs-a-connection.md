# A stop that was over cost a connection

**How it showed.** In seed 71629150 of `--stops`, a write took 82 ms against a bound of 80 ms. Its connection was replaced in the middle of it, with no fault between the two machines.

**Found by.** The simulation.

**Cause.** The writer had been stopped for 5 s and had just come back. Its stop was still listed, and old enough for an eviction if a failed operation waits for that rank. A rank that is back is not evicted. But this one had once succeeded a dead incarnation, so the detector evicted its predecessors, which takes a new connection. It is akin to [an old death that cost one](../progress/receive-in-a-pile-is-late-on-a-long-link.md).

**Fix.** A listed failure of the very incarnation that is back evicts nobody. A predecessor's death has an entry of its own, which falls due earlier.

**Cost.** None was measured.

**Test.** `Evictions.AStopThatIsOverCostsNoConnectionThoughTheRankIsASuccessor`.
