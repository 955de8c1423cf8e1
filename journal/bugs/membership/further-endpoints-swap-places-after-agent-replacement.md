# Further endpoints swapped places under a new agent

**How it showed.** After an agent was replaced, a send to one further endpoint succeeded and was received by another.

**Found by.** The audit of 99c9612.

**Cause.** Peers name an endpoint by machine and slot. The new agent gave slots out in the order of arrival, to survivors and newcomers alike.

**Fix.** A survivor quotes its old address and gets its slot back, and [the ledger](../../the-ledger.md) keeps newcomers out of every slot that was ever used. A machine that rejoins has no ledger, so its peers give its further endpoints [names of their own](../limits/agent-runs-out-of-endpoints.md).

**Cost.** The attach request has a new field. After a rejoin, a new endpoint in an old slot brings no `restarted` event.

**Test.** `Ledger.FurtherEndpoints*`, `Aliases.*`, `conformance.fault.FurtherEndpoints`, and the simulation's seeds, whose further endpoints now outlive agents.
