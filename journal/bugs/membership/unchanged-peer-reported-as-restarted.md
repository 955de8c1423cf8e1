# An unchanged peer was reported as restarted

**How it showed.** A peer had once left and been restarted. After the loss of its own agent, a rank was told that this peer had restarted again.

**Found by.** The audit of 99c9612.

**Cause.** The new agent presumed the peer's first incarnation, so the roster's old leave was news to it, and it reported the leaver's return before the successor's.

**Fix.** It starts from the incarnation in [the ledger](../../the-ledger.md), and passes over earlier ones. The library judges the return by what the application knew.

**Cost.** None beyond the ledger's.

**Test.** `Ledger.OldLeavesAreNoNews`, `PeerLogAcrossAgents.*`.
