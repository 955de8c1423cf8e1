# A rank at the cap waited for ever behind a leaver's unreceived sends

**How it showed.** A rank returns with buffer-only sends that the cap on envelopes holds back, while its peer waits for another message of it. Both wait for ever.

**Found by.** The developer, while fixing [the same for other receives](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md).

**Cause.** A machine hears of the last send only behind all the leaver's envelopes, and some never leave.

**Fix.** The machine is also told once the rest lie in a held line, where every search comes by them. Its matchers then begin a new series of searches, and a receive that names the leaver fails only after a complete and trusted pass has looked for it.
The rule for cancels would not do: it gives up after half a second, and would then deny a message that is held back.

**Cost.** At the cap, such a receive takes a round trip to fail.

**Test.** The case of this name, and `LastSendAtTheCap`.
