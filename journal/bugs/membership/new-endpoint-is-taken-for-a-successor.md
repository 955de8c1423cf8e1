# A new endpoint is taken for a successor

**How it showed.** In `tests/promises`, with `--workload endpoints`, the first operation on a newly opened endpoint failed with `peer_returned`, many seconds
after its machine had rejoined, and with no fault between the two. It was so at 99c9612 too.

**Found by.** The promise check.

**Cause.** A machine that rejoins gives its slots out from the start, and peers took whoever had an old slot for the successor of its last tenant.

**Fix.** The newcomer has [a name of its own](../limits/agent-runs-out-of-endpoints.md).

**Cost.** None beyond that.

**Test.** `Aliases.AnEndpointOfAMachineThatRejoinedIsNobodysSuccessor`, and the case.
