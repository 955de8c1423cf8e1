# A long freeze of a simulated machine tears lines

**How it showed.** A simulated machine's process is stopped for 4 s amid a write to a slow reader. The job ends with 0, but some of its lines are torn.

**Found by.** The review of the changed checks, by a model.

**Cause.** The others take its turn at writing after 3 s, or they would block for good. Once continued, it writes the rest of its text amid theirs.

**Fix.** None yet. It is the price of [the fix for a hang](frozen-machine-blocks-the-output-of-the-others.md). Having the coordinator print for all machines would end both.

**Test.** The case of this name, which is expected to fail.
