# A rank at the cap waits for ever behind a leaver's unreceived sends

**How it showed.** A rank returns with buffer-only sends that the cap on envelopes holds back, while its peer waits for another message of it. Both wait for ever.

**Found by.** The developer, while fixing [the same for other receives](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md).

**Cause.** A machine hears of the last send only behind all the leaver's envelopes, and some never leave.

**Fix.** None has been built. To tell the machine at once would fail receives whose messages are held back. The matcher would have to keep such a receive until the search has looked for it, as it does for a cancel.

**Test.** The case of this name, which is marked as open.
