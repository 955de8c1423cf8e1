# A transfer waited for a back-off that nobody had timed

**How it showed.** In the seed 44103868 of `--flaps`, a receive of 14 B was posted 2.4 s after a cut of 3.1 s had healed, and took 0.78 s.

**Found by.** The simulation.

**Cause.** Traced frame by frame. Both ends sent a [probe](../links/receive-outlasts-a-cut-of-tcp-alone.md) early in the cut, 50 ms apart. TCP repeated each after 3 s, the first just before the cut healed and the second just after.
The second acknowledged an earlier probe, and any such progress ends the timing of a stall. So the first stayed in its back-off for 6.2 s, with the receive's fetch behind it, while the other end's probes made the link look well.

The same befalls the one acknowledgement that answers 256 probes, which is never timed.

**What was tried.** In 65d1d947, once a ping had been echoed that was sent a second or more after a link's last bytes, TCP was asked whether it had delivered them. If it had not, and the round trip was within 50 ms, the connection was replaced.
In 6,000 simulated runs with round trips of 0.1 to 48 ms, such an acknowledgement met six harmless cuts or pauses, 0.5 to 0.7 s apart. Without that change, 449 broke a promise. With it none did.

On real sockets that change [lost live peers](../links/idle-link-is-lost-in-a-queue-after-a-cut.md), and was undone. A late transfer was preferred to a false loss.

**Fix.** The new connection is put off until something waits for the link, as the stream is then timed anyway. The first such write after a quiet second asks TCP whether it is backing off.
If it is, and pings are answered within 50 ms, the connection is replaced at once, where that used to take a second of stall. The case's message took 7 ms.

**Cost.** One system call for the first write after a quiet second. A new connection takes three round trips, so the transfer is still late where one is over about 12 ms, and [long links](transfer-waits-for-a-back-off-on-a-long-link.md) keep the bug.

**Test.** The case of this name. It stages the acknowledgement that is never timed. The two probes did not show it in 3,000 phases of a cut between two machines.
