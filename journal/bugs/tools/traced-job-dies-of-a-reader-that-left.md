# A traced job died of a reader that had left

**How it showed.** In `orrery run --trace FILE ... 2>&1 | head -n 1` the rank ended with 0. The launcher died of SIGPIPE, with the status 141, and left FILE.parts behind.

**Found by.** A tester of the operator's tools.

**Cause.** The outermost process reports the merge before it removes the folder, and it didn't ignore SIGPIPE.

**Fix.** It does once the job has ended.

**Cost.** None.

**Test.** `tests/cases/traced-job-dies-of-a-reader-that-left`.
