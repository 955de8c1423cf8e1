# A reset before a pause held back the errors of a stop

**How it showed.** On a link of 200 kbit/s, a rank with 400 reads of 4,000 B outstanding was stopped for 8 s. Its machine's connection was reset 3.7 s into the stop, and its agent was paused from 4.3 s to 6.1 s, before there was a new one.
The last read failed after 9.5 to 10.0 s, in 8 runs of 8, where promise 4 wants it within 0.5 s of the waking. On a link of 1 Mbit/s, one run with reads of 60 KB took 22 s.

**Found by.** A tester of the evictions, on a lead from the author of [the fix before](../membership/pause-holds-back-the-errors-of-a-stop.md).

**Cause.** From 4 s after a stopped rank's last sign of life, its failed reads and receives [stop waiting for their bytes](slow-stream-holds-back-the-errors-of-a-stop.md). That was done only at a tick that found the connection up,
and the stop is forgotten at 6 s. If there was no such tick between the two, they waited for the stream.

**Fix.** They stop waiting whether or not the connection is up. Only the replacing of the connection still needs one. Messages, writes and atomics were not affected, as the next connection makes them void.

**Cost.** None.

**Test.** `tests/cases/reset-before-a-pause-holds-back-the-errors-of-a-stop` and `Evictions.AStoppedRanksReadEndsSoonAfterItsMachineWakesWithoutAConnection`.
