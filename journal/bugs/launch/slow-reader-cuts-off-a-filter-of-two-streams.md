# A slow reader cut off a filter of two streams

**How it showed.** A rank left a filter that printed to its two streams in turn, behind a slow reader. 62 of 160 MB came, and the status was 0.

**Found by.** A tester of the latest fixes.

**Cause.** The first fix of [a busy leftover](busy-leftover-never-uses-up-its-grace.md) took the longer of the two streams' times held up, which is too little if they are held up in turn.

**Fix.** The times are added again. They count only in periods of which the printer has spent at least a tenth in writing or in waiting for the reader.

**Cost.** A leftover that prints without end to a file or a slow reader is never cut off, just as it wouldn't be without the launcher.

**Test.** `tests/cases/slow-reader-cuts-off-a-filter-of-two-streams`.
