# An old acknowledgement wasted a lull between two cuts

**How it showed.** A leave failed with `peer_unreachable` behind two harmless cuts of 2 s, half a second apart, in the seed 43221125 of `--flaps`.

**Found by.** The simulation.

**Cause.** The two ways of a connection back off by themselves. In the lull, TCP repeated an acknowledgement from before the cut, which ended the stall. The leave's own frame was still in its back-off, and no new connection was due for another second.

**Fix.** If a connection from before a silence makes progress and still owes more, it is replaced after 100 ms and two round trips without further progress.

**Cost.** At most one needless dial after a silence.

**Test.** `Links.AnOldAcknowledgementDoesNotWasteTheLull`.
