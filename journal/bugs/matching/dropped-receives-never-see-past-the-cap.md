# Dropped receives never saw past the cap

**How it showed.** A rank at its cap on envelopes polled with `receive(...).wait(5ms)`, which drops each receive, on a link with a round trip of 10 ms. About 565 receives in 3 s all timed out, beside a message that had been sent a second before.

**Found by.** A tester of [the fix that brought it](short-probes-with-pauses-never-see-past-the-cap.md).

**Cause.** A dropped receive ended at once, so its pick went back, and no later receive inherited its search any more.

**Fix.** A dropped receive stays posted until the held machines have looked for it, as a cancelled one does, but as a probe. It ends with `cancelled`, and tells the library of any message that it has seen.
A timed wait for the next receive that accepts such a message then goes on for up to half a second past its timeout. So the second receive of the loop gets it, with or without pauses.

A probe takes nothing, and a longer wait is only a wait, so the order needs no further rule. Heirs would have needed one. They would also have matched a wildcard a round trip before its payload came, and its drop would have swallowed the message.

**Cost.** At the cap, dropping a receive that is younger than a round trip takes until the pass has come, or half a second, once, if a held machine is silent.
If a receive that was posted earlier has taken the message that was seen, or its send has ended, one later wait times out half a second late. The library remembers at most 256 such messages.

**What remains.** As below the cap, a receive that has matched when it is dropped takes its message with it. A `test`, or a wait with no time, doesn't look that far.

**Test.** The case of this name, `Polling.ADroppedReceiveTellsOfItsMessageAndLeavesIt` and `Polling.ADropInVainTakesOneRoundTrip`. `RandomPolling.*` checks the order among drops.
