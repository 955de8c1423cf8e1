# Timed probe misses a message that has arrived

**How it showed.** A probe with a short timeout says no_message for a message that an earlier probe has just found, and that nobody has received. It happens right after the post of another receive in that context, of over 8 KB, whose message is there already and whose buffer is fresh memory. The message is not lost, but a program that drains its queue until no_message ends too early. The window is that of the copy, some tens of microseconds here.

**Found by.** The independent test of matching and local paths, by a model.

**Likely cause.** The copy into absent pages is left to the progress thread, and stalls the context (Stalls). Matcher::start then lets the probe wait for the end of the stall, although it accepts a message there. At the timeout, `look` (src/rank/api/operations.cpp) cancels it, Searcher::cancel ends it at once, and `look` turns `cancelled` into no_message. A probe without a timeout waits for the stall, and so is right.

**Fix.** None has been tried. The finder's idea: Put off the cancel of a receive that ContextQueues::spares until Stalls::catch_up, as for the probes in ContextStall::probes. From the code, a claim with a timeout has the same fault, and so has Request::cancel, though "a receive whose message has arrived is past cancelling" (Session::cancel).

**Test.** The case of this name, which is marked as open.
