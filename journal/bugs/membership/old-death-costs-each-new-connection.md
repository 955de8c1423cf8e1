# An old death costs each new connection

**How it showed.** In seed 59801927 of `--holdups --flaps`, a machine dropped each new connection to another at the next tick, for the whole half second after a harmless cut. The stall from the cut went on, and a pause that followed was reported as a loss after 1.92 s.

**Found by.** The simulation.

**Cause.** A rank of the other machine had died 4.4 s before, so its eviction was due for as long as the stream counted as held up. An eviction drops the connection. The first frame on the next one cleared the list of evictions, and at the next tick the detector evicted the rank again, before the links had seen that their probe had been delivered. So the stall never ended.

**Fix.** A stall that is older than the connection calls for no eviction until that connection is 300 ms old. Unanswered challenges, and a failed operation that still waits for the member, call for one as before.

**Cost.** An eviction that no failed operation waits for may come up to 300 ms later.

**Test.** `Evictions.AnOldDeathDoesNotCostEachNewConnectionAfterACut`.
