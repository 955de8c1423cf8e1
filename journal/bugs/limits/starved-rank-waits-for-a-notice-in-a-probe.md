# A starved rank could wait for good in a probe or a cancel

**How it showed.** It was read from the code, in the search for a hang of `starved_receiver` in a probe with a timeout. That hang did not come again in 13 runs before this fix.

**Found by.** A review of the fix for ranks without memory, by a model.

**Cause.** While senders are held back, a cancel waits for them to look, or for ten ticks. A probe that doesn't wait needs an echo. All of those come through the agent's ring, which a starved reader leaves unread. No release had this.

**Why the checks missed it.** The reader has to run through most of its reserve during one probe.

**Fix.** `Matcher::do_without_notices` ends those cancels at once, and those probes with `envelope_limit`. The reader calls it as it begins to starve, and after each command from then on.

**Cost.** None outside that state.

**Test.** `Stalls.AReaderThatHasStoppedLeavesNoProbeOrCancelWaitingForANotice`.
