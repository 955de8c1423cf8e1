# The last lines of ranks ran together

**How it showed.** Four ranks ended on a line with no newline, which arrived as `sum=0sum=1sum=2sum=3`.

**Found by.** The audit of 99c9612.

**Cause.** The rest of a stream was written as it was, and the next writer went on in that line.

**Fix.** The launcher's processes note, in shared memory under the lock for writing, who has left a line open. Anybody else ends it first. A lone
writer's bytes stay as they are.

**Cost.** Pieces of a line of over 1 MB get a newline where another's text comes between them.

**Test.** The case, and `Run.LastLinesStayApartAndALoneRanksBytesStayAsTheyAre`.
