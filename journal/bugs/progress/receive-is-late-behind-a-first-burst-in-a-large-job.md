# A receive was late behind a first burst in a large job

**How it showed.** `simulate --machines 70 --seed 3004` had two late transfers, the worse at 1.11 of its bound. None of 479 other seeds of that size had one. No fault was near.
A rank sent some thirty messages of 64 KB to a machine that it had never met, and their envelopes left one in each round trip.

**Found by.** The simulation.

**Cause.** The sends wished to be eager, so each waited until the stream's window had room for its payload. In a large job the first window is smaller than that, so it had to be empty.
But the payloads were not in the send pool, and stayed behind after all. The envelopes alone never filled the window, so it never grew.

**Fix.** A message whose payload the agent doesn't have in hand waits only for room for its envelope, as those do that stay behind for other reasons.

**Cost.** None measured.

**Test.** The case of this name, and `Fairness.EnvelopesWaitForNoRoomThatTheirPayloadsWillNotUse`, which doesn't depend on a seed.
