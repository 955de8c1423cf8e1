# A black hole gives a receiver a late error from 240 ms

**How it showed.** With messages of 30 KB and round trips of 240 to 340 ms, the receiver's error came after 5.01 to 5.28 s in 12 of 16 runs. The case showed it in 5 runs of 10.

**Found by.** A tester of [the fix for long links](black-hole-on-a-long-link-gives-late-errors.md), before which it took about 20 s.

**Cause.** The receiver's own probes are small and pass, so it hears of the loss only from the sender's next beat. That waited for its turn as a challenge to a lost machine, which comes 250 ms after the last.

**Fix.** An agent that gives a link up for a stall or a black hole sends that beat at once. The stall is as long as before, so harmless cuts have the same time.

**Cost.** One datagram for each such loss.

**Test.** The case, and `ConnectionProgress.AReceiverHearsAtOnceThatItsSenderHasGivenUp`.
