# A short stop is taken for a long one after stopped clocks

**How it showed.** A machine was paused for 3.5 s with its clock, woke for 9 us, in which a rank attached, and was paused likewise for 1.5 s. Then that rank was stopped. Another machine reported it as stopped 0.34 s later. The seed is 7542756.

**Found by.** The simulation, once in 800,000 seeds.

**Cause.** The agent learns from another machine how long its clock has stood still, but not when. So it adds both pauses to the rank's silence, though the first was over before the rank attached.

**Why the check was wrong.** Take a twin of that job, in which the rank attaches, is stopped at once, and the machine is then paused for 5 s with its clock. The agent sees the same events at the same readings of its clock, and hears the same
from the others. There, promise 4 demands the error within 0.5 s of waking. Leaving the missed time out of the rank's silence was tried: the seed then holds, and the twin's error is late.

So a check that demands both fails every system, and the contract has to decide. It promises no error for a pause "of up to 2 s", and lets silences with less than 0.5 s between them count as one.
Here the rank's machine was paused for 5 s, with a gap of 9 us, and the stop followed at once. That is a lasting silence, so the error is allowed, and the twin's is demanded.
The simulation's check accepted the same error after a single pause of 5 s. But it joined pauses to a stop in one pass, earliest first, and so missed a pause that adjoins the stop only through a later one.

**Fix.** The check joins such a pause too, but only if it stopped the clock. In return it no longer joins a pause in which the clock ran, and which was over before the rank attached. The agent is unchanged.

**Cost.** None. The rank is reported as back when it runs again.

**Test.** The case, and `StopChecks` for the errors that the check must still refuse. The twin is `Evictions.AStopJustBeforeTheClockStoodStillIsReportedSoonAfterWaking`.
