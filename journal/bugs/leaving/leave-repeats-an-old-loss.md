# A leave repeated an old loss

**How it showed.** The fault plan `short` had 16 false alarms in every run. A rank's last leave failed at once, for a peer that had long been back.

**Found by.** The fault plan `short`.

**Cause.** A leave had been made to count as its own thread's flush. It was then owed the loss of any send of that thread, though another thread's flush had reported it, however long ago.

**Fix.** That change is undone. The contract has a loss reported by the next flush, which it was, and a leave speaks for the whole endpoint. A thread that wants to hear of its own sends flushes.
A leave has since come to [repeat a loss whose peer is not back](leave-hides-a-loss-that-another-thread-flushed.md).

**Cost.** None.

**Test.** The plan, and `Endpoints.ALeaveDoesNotRepeatALossThatAFlushHasReported`.
