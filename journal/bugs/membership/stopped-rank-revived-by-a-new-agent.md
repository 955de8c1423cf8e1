# A new agent revived a stopped rank

**How it showed.** Peers were told that the stopped rank had restarted. Sends to it succeeded, and receives from it hung.

**Found by.** The audit of 99c9612.

**Cause.** A new agent listed every rank as present, and timed only those that had attached.

**Fix.** [The ledger](../../the-ledger.md) says who had attached. Those are awaited: left out of rosters until they attach again, and declared stopped after a lease.

**Cost.** Peers hear of a survivor's return only once it has attached, not as soon as its agent runs.

**Test.** `Ledger.AStoppedRank*`.
