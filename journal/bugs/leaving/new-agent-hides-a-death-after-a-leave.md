# A new agent hid a death after a leave

**How it showed.** A rank left, and exited with a failure behind a cut. Its successor was killed, and the next one left for good. Their agent was killed and replaced, and the cut healed after 6 s.
The other side got no event at all, and its wildcard still waited 12 s later. If the last one lived, there was only `restarted`, and no loss. It is [an earlier bug](death-between-two-leavers-is-never-told.md) with one more fault.

**Found by.** A tester of the core, in 3 of 96 random jobs.

**Cause.** A death was inferred from the starts that a roster skips. A new agent numbers a slot's starts from 0 again, and inherited only its last state.

**Fix.** The ledger keeps each slot's last death, and a new agent's rosters have an obituary for it. A machine reports that death if the leaver that it knows of started earlier.
A machine that rejoins under a new launcher has no ledger, and so [no obituaries](../../three-leads-about-news-of-peers.md#a-machine-that-rejoins-has-no-obituaries).

**Cost.** A new frame, 25 bytes of each ledger line that were unused, and 16 bytes for each peer that an agent knows.

**Test.** `tests/cases/new-agent-hides-a-death-after-a-leave`, and `HiddenSuccessors` and `NewAgent` in `tests/core/protocol/leaving_test.cpp`.
