# A failed rank's last words died in its filter

**How it showed.** A wrapper put a time stamp on each line. The rank printed why it failed, and exited with 3. That line never arrived, and nothing said that output had been cut off.

**Found by.** A tester of the operator's tools.

**Cause.** The failed rank's process group was signalled at once. A stop didn't wait for the filter of a rank that had ended well either.

**Fix.** While the group of a rank that has ended lives and its output is open, it is left alone for up to 2 s, or the grace if that is less. Meanwhile the launcher keeps the text in memory if its reader is slow. It says so if it gives up. The failure still dates from the rank's end, and under `stop` the other ranks are told at once.

**Cost.** If a failed rank leaves another process with its output, such as a program whose wrapper was killed, that runs on for 2 s. The rank's restart, or the job's end, is that much later.

**Test.** The case of this name, `Stop.TheFilterOfARankThatHasEndedWellMayFinish` and `Stop.AProcessThatHoldsAFailedRanksOutputDoesNotGetALongGrace`.
