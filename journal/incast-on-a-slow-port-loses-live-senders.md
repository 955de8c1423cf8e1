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

**Cause.** Read from the code and the times, not traced. `Links::watch_progress` judges each connection alone. One whose dial or segments lose out at the full port is replaced after 1 s,
and the new one must get its handshake through the same queue. The stall limit of 4.4 s, or the `BlackHoleWatch`, then gives the machine up. Neither time is that of a lease.
9697db0 mends one pair of machines, and held for all the pairs that were tried. Whether this is a regression was not checked.

**Found by.** A tester of the core.
