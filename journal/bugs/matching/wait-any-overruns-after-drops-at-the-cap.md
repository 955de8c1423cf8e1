# A wait for any overran after drops at the cap

**How it showed.** A rank at its cap on envelopes renewed 20 receives by assignment. A second later, a `wait_any` for 10 ms took 10 s, and said `timed_out` though one of its requests had finished after 100 ms.

**Found by.** A tester of [the fix for dropped receives](dropped-receives-never-see-past-the-cap.md), which had brought this in.

**Cause.** The wait lingered for half a second for each receive that had a sighting, in turn, and looked at no other request meanwhile.

**Fix.** It is prolonged once, and for all of its requests.

**Cost.** None. A sighting doesn't expire, so one wait may still pass its timeout by half a second after the cap has cleared.

**Test.** The case of this name.
