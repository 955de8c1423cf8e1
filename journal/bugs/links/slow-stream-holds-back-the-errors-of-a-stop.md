# A slow stream held back the errors of a stop

**How it showed.** On a sound link of 1 Mbit/s, 200 accesses of 60 KB were posted at once, and a rank was stopped 2 s later. Promise 4 wants the errors by 5 s, or within 0.5 s of waking.

| Operations | Stopped | For | Last error before | After |
|---|---|---|---|---|
| writes | the target | 3.9 s | 3.6 to 19.4 s | 3.6 to 4.2 s |
| writes | the origin | 3.9 s | 19.8 to 20.3 s | 4.2 to 4.3 s |
| reads | the origin | 6 s | 20.2 to 20.4 s | 6.0 s |

**Found by.** A tester of the fixes to errors.

**Cause.** These payloads go in the control stream, which a new connection repeats, and the failed operations waited there for their bytes or answers. Only an eviction ended that wait, and neither a member that has resumed
nor a rank of the same machine is evicted. [The fix for lanes](slow-lane-holds-back-the-error-for-a-peer-that-has-resumed.md) looked only at lanes.

**Fix.** At 4 s after the rank's last sign of life, failed reads and receives stop waiting for their bytes, which are dropped when they come.
A message, write or atomic can't just be failed, as it might take effect after the two sides have resumed. So the connection is replaced, and its hello shows which frames have not arrived.
Those are readdressed to a past life of their target, which refuses them, and their requests end at once.
A frame that has arrived still waits for its answer, which [can be late too](stopped-ranks-error-waits-for-an-answer-behind-a-slow-stream.md).

**Cost.** In that case the other transfers between the two machines wait for a dial. The void frames still cross the link.

**Test.** `tests/cases/slow-stream-holds-back-the-errors-of-a-stop`.
