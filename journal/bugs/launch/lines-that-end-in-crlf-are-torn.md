# Lines that end in CR LF were torn

**How it showed.** Four ranks printed CSV into one file. 70 of 200,000 lines were not what any rank had printed, and the status was 0.

**Found by.** A tester of the operator's tools.

**Cause.** A carriage return counted as the end of a line. Where a rank's buffer ended between the two bytes, other ranks' lines came in between.

**Fix.** Except on a terminal, a carriage return ends a line only once the next byte shows that no newline follows.

**Cost.** A progress bar that goes to a file or a pipe is one update behind.

**Test.** `tests/cases/lines-that-end-in-crlf-are-torn`.
