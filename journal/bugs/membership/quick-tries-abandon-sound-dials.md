# Quick tries abandoned sound dials on a long link

**How it showed.** With a round trip of 120 ms, a first contact that met a harmless pause of 2 s failed in 6 of 64 timings.

**Found by.** The developer, while fixing [a pause that was counted twice](harmless-pause-is-counted-twice.md).

**Cause.** After a silence, a dial is replaced if it has had no answer in 300 ms. A sound dial takes three round trips, so on that link none was ever left to finish.

**Fix.** A quick try waits for four round trips, if that is longer.

**Cost.** On links with a round trip of over 75 ms, a dial that a cut has swallowed is repeated later.

**Test.** `Links.APauseWithTheClockCountsOnceAgainstAFirstContact`, with its latency of 60 ms.
