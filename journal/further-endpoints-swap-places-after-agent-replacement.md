# Further endpoints swapped places under a new agent

**How it showed.** After an agent was replaced, a send to one further endpoint succeeded and was received by another.

**Cause.** Peers name an endpoint by machine and slot. The new agent gave slots out in the order of arrival, to survivors and newcomers alike.

**Fix.** A survivor quotes its old address and gets its slot back, and [the ledger](the-ledger.md) keeps newcomers out of every slot that was ever used. A machine that rejoins has no ledger, so there the library compares the member's address with the launcher that a return names, and fails the old member for good.

**Cost.** The attach request, the address and the peer report have new fields. After a rejoin, a message that a further endpoint sent before it left can be received only by a wildcard once its slot is filled again.

**Test.** `Ledger.FurtherEndpoints*`, `PeerLogAcrossAgents.OnlyARank*`, `conformance.fault.FurtherEndpoints`, and the simulation's seeds, whose further endpoints now outlive agents.
