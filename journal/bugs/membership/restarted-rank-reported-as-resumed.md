# A restarted rank was reported as resumed

**How it showed.** A neighbour was restarted and the agent then replaced, while a rank computed. It was told only that the neighbour had resumed.

**Found by.** The audit of 99c9612.

**Cause.** The new agent compared a peer with its own first guess, and the library corrected that only after an acknowledged return.

**Fix.** The library knows the incarnation of each peer that the application is in good standing with, and judges every return under a later agent by it. See [the ledger](../../the-ledger.md).

**Cost.** The endpoints of a survivor's own machine, itself included, are now `restarted`, not `resumed`. An agent tells a newcomer of each rank that is not in its first incarnation, with a new kind of report.

**Test.** `PeerLogAcrossAgents.*`, `Ledger.EndpointsOfTheSameMachine*`.
