# A harmless pause was counted twice

**How it showed.** A machine was paused with its clock for 2 s, while another tried to make first contact. On waking it gave that machine up. Seed 8538200 of `--flaps` showed it at 99c9612.

**Found by.** The simulation, in the audit of 99c9612.

**Cause.** One beat both made the clock skip and opened the link. The opening booked the pause against the link's stall, and the next tick booked the same gap again.
Further beats that had waited each skipped a little more, and those skips counted as time in which the agent had run.

**Fix.** A stall takes from a tick only what has passed since it began. Skipped time counts as a pause, and never as running.

**Cost.** None.

**Test.** `Links.APauseWithTheClockCountsOnceAgainstAFirstContact`, which tries 256 timings. The case of this name runs that test.
