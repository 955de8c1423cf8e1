# The trace of one real machine blamed the network for a slow peer

**How it showed.** Two real machines without a shared disk ran with `--trace`. Rank 1 computed for 0.6 s before it sent 8 bytes, and machine 0's report called 590 ms of that "network".

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** A wait went to the network unless the peer's post was known to be later, and without the peer's part none is known.

**Fix.** If the peer's machine has no part, a wait that needs its post goes to the network only from the moment at which the two ends are known to have met. The time before is "peer not in trace".

**Cost.** None.

**Test.** The case of this name.
