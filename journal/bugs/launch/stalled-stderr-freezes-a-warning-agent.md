# A stalled standard error froze an agent that had a warning

**How it showed.** The metrics port was taken, and the job's standard error was a full pipe whose reader had paused. The agent stood still, its machine was
given up, and the first barrier failed.

**Found by.** The audit of 99c9612.

**Cause.** The control thread printed its warnings with a blocking write.

**Fix.** All warnings go through `agent::warn`, which writes each from a thread of its own. If the system refuses that thread, the warning is written only if there is room.

**Cost.** An agent that ends with a warning unwritten waits a second for the reader, and then drops it. Two warnings may appear in either order.

**Test.** `tests/cases/stalled-stderr-freezes-a-warning-agent`.
