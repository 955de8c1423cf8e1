# Lines with a carriage return inside were torn

**How it showed.** A rank wrote a line in pieces, with a carriage return in it. In the output file another rank's line stood in its midst.

**Found by.** A tester of the launcher.

**Cause.** After [the fix for CR LF](lines-that-end-in-crlf-are-torn.md), a carriage return still ended a line if no newline followed it.

**Fix.** It ends a line only on a terminal.

**Cost.** A progress bar that goes to a file or a pipe shows only at its newline, after 1 MB, or at the rank's end.

**Test.** `Run.ACarriageReturnEndsNoLineInAFile`.
