# Output that went through a filter was cut off, with the status 0

**How it showed.** A wrapper script began with `exec > >(FILTER)`, and printed 200,000 lines. The job ended with 0, and as few as 35,301 arrived.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** The launcher read what was in the pipe when the job ended, and killed the filter along with the ranks' daemons.

**Fix.** After its last rank, a machine waits while a rank's output is open and the rank's process group lives. It waits for the grace at most, not counting the time for which its
own reader holds the output up, and says so if it gives up. Waiting for the end of the pipe alone would hang every job that leaves a process behind.

**Cost.** A job that leaves a background process with the rank's output, and in its group, ends `--grace` seconds later.

**Test.** `Run.OutputArrivesThroughAFilterThatOutlivesItsRank` and `Run.AProcessThatHoldsAFinishedRanksOutputIsWaitedForOnlyForTheGrace`.
