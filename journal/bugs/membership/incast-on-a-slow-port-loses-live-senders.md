# An incast on a slow port loses live senders

**Promise.** docs/contract.md 5 (B13), and true causes (A38). docs/limits.md excuses only links of under 64 kbit/s, queues of 2 s and 20% loss.

**How it shows.** No fault. Several machines send 12 s worth of messages to one whose port is slow, with its receives posted. Some sends fail with `peer_unreachable`
after 4.4 s, and both ends get `lost`. With a short queue they fail after 3.1 s, with "small packets pass but large ones are lost, so check the MTU along the path".
All drops are those of the port's full queue.

| Senders | Port, queue | Messages | Dropped | Runs that failed |
|---|---|---|---|---|
| 23 (the case) | 4 Mbit/s, 200 ms | 4,000 B | 11 to 12% | 6 of 6, with 2 to 5 senders each |
| 23, all links up before (WARM=1) | the same | 4,000 B | 12 to 13% | 1 of 3 |
| 1, with the same bytes (CONTROL=1) | the same | 4,000 B | 0 | 0 of 3 |
| 15 | the same | 4,000 B, 150 KB | 8 to 14% | 1 of 3, 2 of 2 |
| 15, with segmentation offload (SEGMENTS=1000) | the same | 4,000 B | 6% | 1 of 1 |
| 31 | 10 Mbit/s, 200 ms | 4,000 B | 6% | 1 of 1 |
| 15, WARM=1 | 4 Mbit/s, 20 ms | 150 KB | 27 to 33% | 2 of 2, blaming the MTU |
| 47 | 100 Mbit/s, 1 to 5 ms | 60 KB | 18 to 21% | 0 of 5 |

A like program that slowed every port failed once with 47 senders at 30 Mbit/s, once with 47 at 100 Mbit/s, and once with 3 at 1 Mbit/s.

**Found by.** A tester of the core.

**Cause.** Traces showed three.

1. With a round trip of 200 ms, each end replaced the connection at its own 1, 2 and 4 s, often one that the other end had just brought up. Each new one took three round trips, and added its first flight to the queue.
   **This is fixed:** a dial or a connection gets ten round trips, up to 2 s, unless a machine has been silent. The round trip is that of the last echo, since the estimate lags behind a queue that fills.
2. Bytes that had arrived did not count as progress: a new connection's first full segment, and all that came while a few bytes of the receiver's own were on their way. **This is fixed.**
3. A queue that is full by bytes has room for small packets, and seldom for large ones. TCP backs off, so a sender gets only a few tries in 4.4 s, and all may be dropped.

**What was left.** To both ends, the third looks just like [a path that drops large packets](../../a-path-that-drops-large-packets.md), which must give its error within 5 s. So more time is no fix. More tries are.
With the first two fixes, the case failed in 3 runs of 19, and with WARM=1 in 1 of 13, where 3 of 3 failed without them. With a queue of 20 ms, which drops about 30%, they were not seen to help.

**A further attempt.** `TCP_THIN_LINEAR_TIMEOUTS` lets a connection with little in flight repeat a packet six times before it backs off. With a queue of 50 ms, four runs lost 4, 4, 4 and 1 senders with it, and 3, 5, 5 and 3 without. It was not kept.

**Fix.** [Knocks](../../knocks.md) give a stalled sender dozens of tries with a packet of full size. One that is answered shows that there is neither a cut nor a black hole.

**Cost.** Where an echo takes over 100 ms, a connection that is really dead is replaced after up to 2 s instead of 1. The time until an error is as before.

**Test.** The case, `ConnectionProgress.AStreamThatLosesOutAtAFullQueueIsNotGivenUp` and `ConnectionProgress.AConnectionGetsTenRoundTripsToMendALoss`. With `QUEUE=50ms` the case fails far more often without the fix.
