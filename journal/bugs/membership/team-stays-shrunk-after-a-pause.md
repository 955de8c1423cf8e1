# A team stayed shrunk after a machine had woken

**How it showed.** A machine woke from a stop of 16 s. The team ran on with 8 of its 9 slots for about 30 s, through eight generations that changed nothing.

**Found by.** The independent check, with `--seed 3103004 --workload team --spares 1`.

**Cause.** A process distrusted any machine that it lost twice within a minute, for 30 s. A machine that wakes has lost every other one. It had lost one of them before, in an unrelated fault,
so it called that path unreliable, and the leader left one of its ends idle.

**Fix.** A second loss counts only if the two machines have confirmed no checkpoint together since the first, and only once in a view. A path that breaks every generation still meets that.
The first hold is 5 s, so a hold lasts about as long as its path has been failing.

**Cost.** A path that works for a whole checkpoint between its failures is not avoided. The job advances, but pays for each failure.

**Test.** `Flaps.LossesWithWorkBetweenThemAreNotHeldAgainstAMachine`, the simulation's check that a team becomes whole again, and the jobs `pauses-*` of the fault plan `teams`.
