# A block never arrived for want of an extra lane

**How it showed.** An agent had descriptors for four lanes, and wanted eight. A block of 64 MB had neither arrived nor failed after 20 s.

**Found by.** The audit of 99c9612.

**Cause.** A failed dial of a further lane counted as a broken connection. All lanes were closed, the slices were asked for again, and the same dial failed again.

**Fix.** A lane that can't be dialled is forgotten, unless no other is open or opening. An agent that has no descriptor for a connection that it needs, or for a caller, closes the lanes of a machine that has been idle for half a second. Failing that it gives up one descriptor that it has kept for this, and then it warns, naming the limit. Its listener rests until the next tick meanwhile, instead of spinning.

**Cost.** One descriptor for each agent. A machine whose idle lanes were closed dials them again for its next block.

**Test.** The case.
