# A send to a start that was never met reached the next one

**How it showed.** Behind a cut, a rank got the addresses of two further endpoints that had the same slot under two later starts of one machine. It sent to the first, which was dead by the time that the cut healed.
The send succeeded, and the second endpoint received the message. That breaks promise 1.

**Found by.** The simulation, as a late error in the seed 402496 of `--holdups`. It has not been shown on real machines.

**Cause.** Such a send waits in the `Resolver` until its start is met. `Resolver::settle` ended the first wait and turned the send's name into a machine and a slot. The end of the second wait then gave that slot to the other endpoint, before the send had started.

**Fix.** All waits end before any name is looked up.

**Cost.** A list of the waits that have ended, and a second pass over it. The time was not measured.

**Test.** `UnmetStarts.ASendToOneThatIsNeverMetDoesNotReachTheNextInItsSlot`.
