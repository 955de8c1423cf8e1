# A slow reader had filtered output cut off, with the status 0

**How it showed.** A rank printed 3,000,000 lines through `tac`, and the launcher's reader took 3 MB/s. About 1,253,000 arrived, and the job ended with 0.

**Found by.** A tester of the operator's tools.

**Cause.** Of the filter's grace, a period of 50 ms was excused only if nothing at all was read in it. And only the first rank that held its output was looked at, so one rank's idle process used up the time of another's filter.

**Fix.** Each stream measures for how long the reader holds it up, and each rank has a grace of its own.

**Cost.** A process that a rank leaves behind, and that prints without end faster than the reader reads, keeps the launcher until it is interrupted. It can't be told from a filter with much to print.

**Test.** The case of this name.
