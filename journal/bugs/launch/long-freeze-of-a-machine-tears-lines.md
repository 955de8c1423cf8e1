# A long freeze of a simulated machine tears lines

**How it showed.** A simulated machine's process is stopped for 4 s amid a write to a slow reader. The job ends with 0, but some of its lines are torn.

**Found by.** The review of the changed checks, by a model.

**Cause.** The others take its turn at writing after 3 s, or they would block for good. Once continued, it writes the rest of its text amid theirs.

**Fix.** A text for a pipe is written in pieces of whole lines, each of at most 4 KB, which a pipe takes whole or not at all. A longer line can [still be torn](long-freeze-of-a-machine-tears-long-lines.md). At first all files got pieces, whose writes then counted as a slow reader's time, and `busy-leftover-never-uses-up-its-grace` failed. The printer's own time on a core no longer counts.

**Cost.** One write for each 4 KB of output, where there was one for each 64 KB.

**Test.** The case of this name.
