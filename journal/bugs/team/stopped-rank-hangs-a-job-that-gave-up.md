# A stopped rank hung a job that had given up

**How it showed.** Under `recover`, one rank is stopped for good, and the team has no spare and may not shrink. The others give up after their patience and exit with 1. Nothing ends the stopped rank, so the job never exits, and keeps its machines. Had the team finished, that rank would have been ended after 5 s.

**Found by.** The independent test of teams, by a model.

**Cause.** Only a finish started the timer for stragglers.

**Why the checks missed it.** The tests of giving up killed their victims, and stopped none.

**Fix.** Once any process has given up, all launchers continue the job's stopped processes every 5 s. A woken rank then goes on with the team, or gives up by itself. Killing it would be quicker, but one process that gives up says nothing of the others, and the stopped ones may be the quorum and hold the checkpoint. After an end that the members have agreed on, stragglers are ended as after a finish.

**Cost.** The job ends one patience later than it could. After any process has given up, SIGSTOP holds no other for more than 5 s. A process that a debugger holds is left alone, and still holds up the job.

**Test.** The case of this name.
