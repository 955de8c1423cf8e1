# Through the provider, a receive from any source hung for a peer that kept it lost

**How it showed.** Two hosts were cut apart for 7 s. A master had inserted its worker, which inserted it only after the heal. The master's send failed, as it kept the worker lost.
The worker's receive from any source had neither finished nor failed after 12 s, if it was posted before the insertion, or if the master had started during the cut.

**Found by.** A tester of the clients.

**Cause.** A gap in [the refusals of a peer that is kept lost](provider-send-hangs-to-a-peer-that-keeps-it-lost.md). A refusal ended only the receives that named the peer, and was left for the next wildcard.
And a wildcard asked nobody, so a worker that had never lost the master got no refusal.

**Fix.** From its first wildcard on, an endpoint asks each member once, those that are inserted later included. A refusal ends the wildcards that are pending, like any other loss.

**Cost.** An endpoint that uses wildcards sends one small access to each member, which nothing waits for. Its agent already had links to their machines, to watch them. That was not timed.

**Test.** The case of the same name.
