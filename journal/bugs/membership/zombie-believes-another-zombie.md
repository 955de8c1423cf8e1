# A zombie believed another zombie that its successor was lost

**How it showed.** In the seed 80428736, each of two machines had a zombie and a live successor. One zombie's clock had stood still, so it [disputed its seat](../../a-seat-that-comes-too-early.md). When the other machine's successor was switched off,
that zombie ended and asked to be started again. It took no seat, but an operator who did as it said would have displaced a successor that had been sound all along.

**Found by.** The simulation.

**Cause.** A dispute is won once a refusal has said that the rival is lost, and none has said otherwise for 0.6 s. The other zombie kept saying so. But it had lost the rival only because that one turned it away.

**Fix.** A start that knows itself to be a zombie, and has lost the rival, says in its refusal that it can't tell. That still shows that it has gone over to the rival, but counts neither for the rival's loss nor against it.
To count it against the loss would let a zombie keep a start that was seated too early below a dead one from ever asking.

**Cost.** A refusal's `overdue` has a third value. A start that was seated too early, and hears only from zombies, waits for a machine of the job before it asks to be started again.

**What is left.** A zombie that nobody has turned away yet is still believed.

**Test.** `SeatDispute.AnotherZombiesWordThatTheSuccessorIsLostCountsForNothing`.
