# A cut of nearly 15 s stops the job

**How it showed.** Machine 0's interface was down for 14.3 s, and all 14 launchers exited with 1, in three runs of three.

**Found by.** The independent review of [the case for 13 s](link-down-at-machine-0-stops-the-job.md), by a model, which noticed that it gave no verdict on such cuts.

**Cause.** By reading, the 15 s count from the last pulse before the cut, and must also hold the next dial.

**Fix.** None was tried. The launchers could wait longer by those two intervals, which would delay the end of a job whose machine is really gone.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
