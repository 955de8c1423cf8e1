# A pause held back the errors of a stop

**How it showed.** In the simulation, a rank was stopped while the answer to its read crawled in the control stream. Its machine was paused from before 4 s to just after 6 s into the stop.
The read had not failed 0.5 s after the waking, as promise 4 wants, with any of six starts of the pause.

**Found by.** A tester of the core, by reading.

**Cause.** An agent [stops waiting for a slow stream](../links/slow-stream-holds-back-the-errors-of-a-stop.md) 4 s after a stopped rank's last sign of life, and forgets the stop at 6 s. A tick that came after both forgot it first.

**Fix.** The tick hastens the errors first.

**Cost.** None.

**Test.** `Evictions.AStoppedRanksReadEndsSoonAfterItsMachineWakesThoughItsAnswerCrawls`.
