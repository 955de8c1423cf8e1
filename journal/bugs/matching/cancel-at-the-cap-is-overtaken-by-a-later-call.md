# A cancel at the cap was overtaken by a later call

**How it showed.** A rank at its cap on envelopes cancelled a wildcard receive, and then acknowledged a sender's return. The receive took a message of that sender, though nothing could match that at the time of the cancel.
And a receive that was cancelled just before `leave` or `stop_receiving` ended with `closed`. Below the cap both were `cancelled`.

**Found by.** A tester of [the fix that brought it](short-probes-with-pauses-never-see-past-the-cap.md).

**Cause.** Such a cancel waits until the held machines have looked for its receive, which may meanwhile take a message that had been turned away before. That passes for a match before the cancel only if the message could have matched then.

**Fix.** The acknowledgement of a return finishes the cancels of receives that wait. The end of receiving finishes all.

**Cost.** A loop of receives that are cancelled at the cap may need one more turn after an acknowledgement.

**Test.** The case of this name.
