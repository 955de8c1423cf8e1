# A slow lane held back the error for a peer that had resumed

**Promise.** docs/contract.md 4: "A lasting silence causes errors by 5 s".

**How it shows.** A rank is stopped for 3.9 s in the middle of a block of 16 MB, on a sound link of 1 Mbit/s with a short queue. Its peer's transfer fails with `peer_stopped`, long after the rank is back. Seconds from the stop to the error:

| Stop | Sender stopped | Receiver stopped |
|---|---|---|
| 3.9 s | 23.2, 24.3, 42.3 | 13.9, 21.4, 32.0 |
| 6 s (CONTROL=1) | 4.3, 4.4 | 4.3, 4.3 |

**How often.** 6 of 6 runs.

**Not a regression.** It is what remains of [the late error for a dead or stopped peer](slow-lane-holds-back-a-dead-senders-error.md).

**Cause.** A failed transfer waits for its slices on the lanes. `Detector::stop_waiting_for_answers` ends that wait at 4.4 s by an eviction, but passes over a member that is present again.

**Found by.** A tester of the last fixes.

**Fix.** From 4 s after a stopped rank's last sign of life, an agent replaces a connection if a transfer that a stop has failed still has a slice on its lanes, in either direction.
The rank's own agent does so too, as the errors of that rank were as late. Nobody is evicted, so nothing has to be fenced.

Replacing it at the rank's return was tried first. But a stop and its end can be heard of together, when the slices are about to land anyway, and the dial then made others' transfers late (seed 13004666 of `--stops`).

**Cost.** In that case the other transfers between the two machines wait for a dial, and ask again for the slices that were under way.

**Test.** `tests/cases/slow-lane-holds-back-the-error-for-a-peer-that-has-resumed`, and `SlowLaneAndShortStop` for both ends of messages, reads and writes.
