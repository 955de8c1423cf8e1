# Short probes never saw past the cap

**How it showed.** A rank at its cap polled with probes that waited 5 ms each, on a link with a round trip of 10 ms. The message had been sent a second before. About 920 probes in 5 s all said `no_message`.

**Found by.** A tester of the cap on envelopes.

**Cause.** [A pick is only for receives that its pass has looked for](receive-past-the-envelope-cap-is-late.md). When it came, its probe had timed out, and the next one was not covered, though it was alike. So the pick went back each time.

**The first fix,** which [has been replaced](short-probes-with-pauses-never-see-past-the-cap.md). The receiver remembers the pattern of a receive that is cancelled after a machine was told of it. Had that receive gone on waiting, the first envelope that it accepts after its pass would have been the oldest of the line for it.
So a later receive with the same pattern may have that one envelope. Any envelope that the pattern accepts uses this up, even one that goes back, and so does a new series.
Simply counting the later receive as covered would be wrong: it has another place among the receives, so those between could take its pick, and leave it one that is too new.

**What it cost.** Up to 32 patterns for each machine that holds a rank's messages back, with a comparison for each at a cancel and at an arrival.

**Why it went.** A loop with pauses could miss each pick, and so could one that went through more than 32 patterns. And it once [broke the order](heir-overtakes-after-a-void-pick.md).

**Test.** The case of this name, and `Searching.*` in `tests/core` for the order.
