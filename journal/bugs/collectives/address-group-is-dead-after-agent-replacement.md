# A group of addresses was dead under a new agent

**How it showed.** Two ranks of one machine acknowledged every event, and still failed with `peer_died` in a group made of their addresses.

**Found by.** The audit of 99c9612.

**Cause.** The library resolved the old addresses again, and the new agent refused them as history.

**Fix.** With [the ledger](../../the-ledger.md), a name means the same to every agent of a launcher, so nothing is resolved again.

**Cost.** Under an agent that merely has the same local name, as the library may start one, old groups fail with `agent_lost` for good. They used to send, and never get an answer.

**Test.** The case, and `conformance.fault.FurtherEndpoints`.
