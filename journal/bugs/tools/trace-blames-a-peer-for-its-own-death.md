# A trace blamed a peer for a rank's own death

**How it showed.** `Trace.AJobThatHangsAndIsInterruptedStillLeavesOne` failed 8 of 266 runs under load, with the outcome `peer_died` for a receive that should have been unfinished.

**Found by.** The audit of 99c9612.

**Cause.** There were two. The sender could die of the signal first, and the outcome was then right. But with a sender that outlives the receiver, 8 of 300 runs still failed: an agent that
saw the receiver die before it was ended itself closed that rank's operations with `peer_died`, and traced that.

**Fix.** What ends with its own rank's death is not traced as complete. The test's sender now ends after its receiver, and the test still accepts only `unfinished`.

**Cost.** None.

**Test.** `Trace.AReceiveWhoseOwnRankDiesBlamesNoPeer`.
