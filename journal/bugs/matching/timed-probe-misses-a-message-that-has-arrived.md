# A timed probe missed a message that had arrived

**How it showed.** A probe with a short timeout says no_message for a message that an earlier probe has just found, and that nobody has received. It happens right after the post of another receive in that context, of over 8 KB, whose message is there already and whose buffer is fresh memory. The message is not lost, but a program that drains its queue until no_message ends too early. The window is that of the copy, some tens of microseconds here.

**Found by.** The independent test of matching and local paths, by a model.

**Cause.** Another receive's copy stalled the context, and the probe waited behind that. At its timeout it was cancelled at once, which counted as `no_message`.

**Why the checks missed it.** That cancels don't wait for a stall was the design, and nothing checked it against a probe's answer.

**Fix.** `Searcher::cancel` leaves the cancel to the stall if its receive, probe or claim accepts a message that is there. A cancelled receive still takes no message that came after its cancel.

**Cost.** Such a probe or cancel can overrun its time for as long as the other receive's page is slow.

**Test.** The case of this name, and `HeldUp.ACancelBehindALongCopyDeniesNoMessageThatHasArrivedAndTakesNoLaterOne`.
