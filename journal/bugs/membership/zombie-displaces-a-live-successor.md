# A zombie displaced its live successor

**How it showed.** A start of a machine was paused with its clock before anybody had heard it, and another was started. While that one was out of touch for 8 s, the zombie woke and took a new seat.
The successor was shut out for good, and a message that it had sent successfully was dropped.

**Found by.** The audit of 99c9612.

**Cause.** A start that [may have been seated too early](../../a-seat-that-comes-too-early.md) took a new seat as soon as its rival was lost, under `--on-failure restart`. No machine can tell that start from a zombie.

**Fix.** No start takes a new seat unasked. It ends under every policy, and says "start this machine again with --rejoin". Only the operator knows which start is meant to live.
In the simulation the operator does that for the latest start, and never for a zombie.

**Cost.** Availability: a start that was seated too early below a dead one needs one more `--rejoin`. The test that expected it to rejoin by itself now expects it to end.

**Test.** `RealMachines.AStartThatIsSeatedBelowADeadOneEndsAndTakesNoNewSeatUnasked` for the launcher. `SeatDispute.AZombieTakesNoNewSeatFromASuccessorThatIsLost` and the case of this name for the rest.
