# A new agent forgot an announced successor

**How it showed.** In the simulation, a rank left and its launcher announced a restart. Then its machine died, and so did a peer's agent. That peer was never told of the successor's loss, so its wildcards would have waited for ever.

**Found by.** The simulation.

**Cause.** [The ledger](../../the-ledger.md) said that the rank had left, but not that a successor was due.

**Fix.** A member's line says that too. And a new agent links to a machine of another job where one is due.

**Cost.** One byte of a ledger's line, and one more write for each such announcement.

**Test.** `Ledger.AnAnnouncedSuccessorIsLostWithItsMachineUnderANewAgentHere`.
