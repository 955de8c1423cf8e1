# A survivor skipped a lost message from a further endpoint

**How it showed.** The receiver's agent died with message 1, and its first receive then succeeded with message 2, with no error or event.

**Found by.** The audit of 99c9612.

**Cause.** The new agent estranged a survivor only from the peers that it had heard of by then.

**Fix.** It knows all its predecessor's peers from [the ledger](../../the-ledger.md), so the survivor loses each of them when it attaches, whether or not a group has it.

**Cost.** None beyond the ledger's.

**Test.** `Ledger.ASurvivorLoses*`.
