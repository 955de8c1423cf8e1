# A busy leftover never used up its grace

**How it showed.** A rank ended well, and left processes that printed without pause to both of its streams. The launcher wrote to /dev/null, and with a grace of 1 s had not ended after 20 s.

**Found by.** A tester of the operator's tools.

**Cause.** Time for which [the reader holds a filter up](slow-reader-cuts-off-filtered-output.md) doesn't count. The times of the two streams were added though they overlap, and the sum filled every period.

**Fix.** That time counts only while the printer is really writing or waiting for its reader. Taking the longer of the two [lost output](slow-reader-cuts-off-a-filter-of-two-streams.md).

**Cost.** None.

**Test.** `tests/cases/busy-leftover-never-uses-up-its-grace`.
