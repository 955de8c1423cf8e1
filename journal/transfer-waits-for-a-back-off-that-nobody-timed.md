# A transfer waited for a back-off that nobody had timed

**How it showed.** In the seed 44103868 of `--flaps`, a receive of 14 B was posted 2.4 s after a cut of 3.1 s had healed, and took 0.78 s.

**Found by.** The simulation.

**Cause.** Traced frame by frame. Both ends sent a [probe](receive-outlasts-a-cut-of-tcp-alone.md) early in the cut, 50 ms apart. TCP repeated each after 3 s, the first just before the cut healed and the second just after.
The second acknowledged an earlier probe, and any such progress ends the timing of a stall. So the first stayed in its back-off for 6.2 s, with the receive's fetch behind it, while the other end's probes made the link look well.

The same befalls the one acknowledgement that answers 256 probes, which is never timed.

**Fix.** Once a ping has been echoed that was sent a second or more after a link's last bytes, TCP is asked whether it has delivered them. If it has not, and nothing times them, the connection is replaced.
Nothing is timed until the path has been seen to be open. Mending only the probe's timing would have left the other acknowledgement as it was, and was not built.

In 6,000 simulated runs with round trips of 0.1 to 48 ms, such an acknowledgement met six harmless cuts or pauses, 0.5 to 0.7 s apart. Before the fix, 449 broke a promise. With it none did, and no peer was lost either way.

**Cost.** One `getsockopt` for a link each time that it has been quiet for a second. A cut of over a second may now replace the connection of an idle link.

**What remains.** [Links of over 50 ms](transfer-waits-for-a-back-off-on-a-long-link.md) are left as they were.

**Test.** `Links.AProbeThatAnOldAcknowledgementHasEndedIsNotLeftInItsBackOff` and `Links.AnAcknowledgementThatNobodyWaitsForIsNotLeftInItsBackOff`. The case of this name runs the seed, which any change may reshuffle.
