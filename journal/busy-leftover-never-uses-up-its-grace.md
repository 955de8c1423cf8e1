# A busy leftover never used up its grace

**How it showed.** A rank ended well, and left processes that printed without pause to both of its streams. The launcher wrote to /dev/null, and with a grace of 1 s had not ended after 20 s.

**Found by.** A tester of the operator's tools.

**Cause.** Time for which [the reader holds a filter up](slow-reader-cuts-off-filtered-output.md) doesn't count. The times of the two streams were added though they overlap, and the sum filled every period.

**Fix.** The longer of the two is taken.

**Cost.** The hand-over to the printer's thread still counts as such time, so a process that never stops printing gets several times its grace. That errs on the side of keeping output.

**Test.** `tests/cases/busy-leftover-never-uses-up-its-grace`.
