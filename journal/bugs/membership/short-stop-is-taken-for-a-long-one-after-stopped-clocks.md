# A short stop is taken for a long one after stopped clocks

**How it showed.** A machine was paused for 3.5 s with its clock, woke for 9 us, in which a rank attached, and was paused likewise for 1.5 s. Then that rank was stopped. Another machine reported it as stopped 0.34 s later. The seed is 7542756.

**Found by.** The simulation, once in 800,000 seeds.

**Cause.** The agent learns from another machine how long its clock has stood still, but not when. So it adds both pauses to the rank's silence, though the first was over before the rank attached.

**Fix.** None is possible. Take a twin of that job, in which the rank attaches, is stopped at once, and the machine is then paused for 5 s with its clock. The agent sees the same events at the same readings of its clock, and hears the same
from the others. There, promise 4 demands the error within 0.5 s of waking. Leaving the missed time out of the rank's silence was tried: the seed then holds, and the twin's error is late.

So no system can get both right, and a false error that the rank's return mends was preferred to a late one. The simulation's check was taught to excuse it in f6946a3. A review found that this
also excused rows of pauses that an agent could tell apart, so the excuse was taken out again. The check stays stricter in that it no longer joins a pause in which the clock ran, and which was over before the rank attached.

The seed 80854247 shows the same cause with one pause. A machine's clock stood still for 1.7 s while no neighbour could tell it so, and 0.53 s after it woke a rank was stopped for 1.8 s. The agent heard of the missed time within 35 ms of that stop,
and added it to the rank's silence. It would have seen the same had the pause come just after the stop. An agent trusts a comparison of clocks for 0.65 s, since an idle neighbour answers only that often, so the gap can be a little over the 0.5 s that the contract allows.
The check was left as it is, so that seed still fails.

**Cost.** The rank is reported as back when it runs again.

**Test.** The case, which is expected to fail, and `StopChecks`. The twin is `Evictions.AStopJustBeforeTheClockStoodStillIsReportedSoonAfterWaking`.
