# A transfer waits for a back-off that nobody has timed

**How it shows.** In the seed 44103868 of `--flaps`, a receive of 14 B is posted 2.4 s after a cut of 3.1 s has healed, and takes 0.78 s.

**Found by.** The simulation.

**Cause.** Inferred from the times. A frame that nobody waits for, such as an acknowledgement, was sent early in the cut, and TCP backed off for 6.2 s in all. No stall was timed for it, so the connection was not replaced.

**Why it is open.** Timing such frames would lose idle links in harmless cuts, as [the probes do on long links](harmless-cuts-in-a-row-lose-a-peer-on-a-long-link.md). A late transfer was preferred to a false loss, and nothing was built.

**Test.** `tests/cases/transfer-waits-for-a-back-off-that-nobody-timed`, which is marked as open.
