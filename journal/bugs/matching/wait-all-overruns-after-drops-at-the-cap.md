# A wait for all overran after drops at the cap

**How it showed.** A rank at its cap on envelopes renewed 20 receives by assignment. Later, a `wait_all` for 10 ms took 6 s, while its messages came 300 ms apart.

**Found by.** A tester of [the same fix for a wait for any](wait-any-overruns-after-drops-at-the-cap.md).

**Cause.** The wait lingered anew for half a second for each receive that had a sighting.

**Fix.** All of its requests share one prolongation.

**Cost.** None.

**Test.** The case of this name.
