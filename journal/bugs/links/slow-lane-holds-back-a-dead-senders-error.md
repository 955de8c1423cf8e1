# A slow lane holds back the error for a dead or stopped peer

**Promise.** docs/contract.md 4: an error within 5 s (B12, C18). docs/limits.md excuses only links of under 64 kbit/s, queues of 2 s and 20% loss.

**How it shows.** A rank is killed or stopped in the middle of a block of 16 MB. Its agent lives, and the link is sound but slow, with a short queue (20 ms).
Either end may be the victim. Seconds from the signal to the survivor's error:

| Link | Sender killed | Sender stopped | Receiver killed | Receiver stopped |
|---|---|---|---|---|
| 1 Mbit/s | 8.5, 11.9, 20.9, 24.8 | 10.3, 11.2, 12.9, 13.2, 18.6 | 6.9, 15.7 | 9.3, 25.1 |
| 4 Mbit/s | 1.9 | 5.2 | | |
| 10 Mbit/s (CONTROL=1) | 0.6, 0.6, 0.8 | 4.0, 4.2 | | |

With a queue of 200 ms the errors came after 4.1 to 4.8 s, since the control stream is then slow too. Without the first, quick transfer (COLD=1) it took 13.6 and 4.2 s.
With 20% loss and no shaper, a stop once took 5.3 s. A leave in place of the signal held, 4 of 4.

**Not a regression** of 36b461d, 6922e18, 02d8481, 0372ce7 or 0238606: an agent without them took 10.7, 15.1 and 17.9 s.

**Cause.** The loss is known in time, but an aborted transfer finishes only when its outstanding slices have landed (`Puller::review`), and their bytes are in the sockets' buffers.
`Detector::evict_failed` ends that wait at 4.4 s only if `Machine::answers_are_held_up`, which looks at the lease and the control stream. Both are well here, and the lanes crawl, so they are not stuck either.

**How often.** 13 of 13 runs at 1 Mbit/s.

**Found by.** A tester of the late fixes to the core.

**Fix.** At the eviction age, a member that is known to have died or stopped is also evicted if any failed operation with it still waits for a slice or an answer. The lanes go with the connection.
A member that has resumed by then is not evicted, which was [another bug](slow-lane-holds-back-the-error-for-a-peer-that-has-resumed.md).

**Cost.** The connection to that machine is replaced, and its other transfers ask again for the slices that were under way. While a failure that old is listed, for 1.6 s, each tick looks through the operations with that machine.

**Test.** The case, and `Lending.SlicesOnASlowLaneDoNotHoldBackTheErrorForALostPeer`.
