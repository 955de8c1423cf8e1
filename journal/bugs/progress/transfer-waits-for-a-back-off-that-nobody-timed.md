# A transfer waits for a back-off that nobody has timed

**How it shows.** In the seed 44103868 of `--flaps`, a receive of 14 B was posted 2.4 s after a cut of 3.1 s had healed, and took 0.78 s.

**Found by.** The simulation.

**Cause.** Traced frame by frame. Both ends sent a [probe](../links/receive-outlasts-a-cut-of-tcp-alone.md) early in the cut, 50 ms apart. TCP repeated each after 3 s, the first just before the cut healed and the second just after.
The second acknowledged an earlier probe, and any such progress ends the timing of a stall. So the first stayed in its back-off for 6.2 s, with the receive's fetch behind it, while the other end's probes made the link look well.

The same befalls the one acknowledgement that answers 256 probes, which is never timed.

**What was tried.** In 65d1d947, once a ping had been echoed that was sent a second or more after a link's last bytes, TCP was asked whether it had delivered them. If it had not, and the round trip was within 50 ms, the connection was replaced.
In 6,000 simulated runs with round trips of 0.1 to 48 ms, such an acknowledgement met six harmless cuts or pauses, 0.5 to 0.7 s apart. Without that change, 449 broke a promise. With it none did.

**Why it is open.** On real sockets that change [lost live peers](../links/idle-link-is-lost-in-a-queue-after-a-cut.md), and was undone. A late transfer was preferred to a false loss.
It should be safe to put the new connection off until something waits for the link, as the stream is then timed anyway. That was not built.
[Long links](transfer-waits-for-a-back-off-on-a-long-link.md) have the same bug.

**Test.** The case of this name, which is marked as open. It stages the acknowledgement that is never timed. The two probes did not show it in 3,000 phases of a cut between two machines.
