# A new endpoint is taken for a successor

**How it showed.** In `tests/promises`, with `--workload endpoints`, the first operation on a newly opened endpoint failed with `peer_returned`, many seconds
after its machine had rejoined, and with no fault between the two. It was so at 99c9612 too.

**Cause.** Not traced. It needs an endpoint of the machine's earlier start, whose number may be in use again.

**Fix.** None has been tried yet.

**Test.** `tests/cases/new-endpoint-is-taken-for-a-successor`.
