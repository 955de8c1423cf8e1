# A long Ctrl-Z failed a join or an open

**How it showed.** A job was suspended for 62 s while ranks were inside `Endpoint::open`. They then failed with "the agent has not answered in 60 s".

**Found by.** The independent test of the launcher, by a model.

**Cause.** That limit ran by the clock, also while the rank and its agent were both stopped.

**Why the checks missed it.** No test suspended a job for a minute.

**Fix.** The wait is counted in looks of 100 ms, of which a stop uses up at most two.

**Cost.** None.

**Test.** The case of this name.
