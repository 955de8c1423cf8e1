# A new agent revived a rank that had left

**How it showed.** Peers were told that the leaver had restarted. Sends to it succeeded, and receives from it hung.

**Found by.** The audit of 99c9612.

**Cause.** Only the agent knew of a leave whose process lived on.

**Fix.** The leave is in [the ledger](../../the-ledger.md) before anybody hears of it. The new agent lists it in a state of its own, which brings no new incarnation. A process that had attached and exits with 0 between two agents counts as dead, since it has not left.

**Cost.** A new state in the member frame.

**Test.** `Ledger.ALeaver*`, `Ledger.AnExit*`.
