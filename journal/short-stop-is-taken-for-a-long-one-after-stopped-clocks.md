# A short stop is taken for a long one after stopped clocks

**How it showed.** A machine was paused for 3.5 s with its clock, woke for 9 us, in which a rank attached, and was paused likewise for 1.5 s. Then that rank was stopped. Another machine reported it as stopped 0.34 s later. The seed is 7542756.

**Found by.** The simulation, once in 800,000 seeds.

**Cause.** The agent learns from another machine how long its clock has stood still, but not when. So it adds both pauses to the rank's silence, though the first was over before the rank attached.

**Why it is open.** Take a twin of that job, in which the rank attaches, is stopped at once, and the machine is then paused for 5 s with its clock. The agent sees the same events at the same readings of its clock, and hears the same
from the others. There, promise 4 demands the error within 0.5 s of waking. Leaving the missed time out of the rank's silence was tried: the seed then holds, and the twin's error is late.

The contract lets cuts with less than 0.5 s between them count as one, and the simulation's checks apply that to a pause next to a stop. They accept this error after a single pause of 5 s. But they join
pauses to a stop in one pass, earliest first, so they miss a pause that adjoins the stop only through a later one. They have been left so.

**Test.** The case, which is expected to fail. The twin is `Evictions.AStopJustBeforeTheClockStoodStillIsReportedSoonAfterWaking`.
