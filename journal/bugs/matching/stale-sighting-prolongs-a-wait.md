# A stale sighting prolonged a wait by half a second

**How it showed.** At the cap on envelopes, a dropped receive saw a message, and another receive took it. The next wait of 10 ms for such a message took 510 ms.

**Found by.** A reading of the documents against the contract, by a model.

**Cause.** [A wait for a message that has been seen](dropped-receives-never-see-past-the-cap.md) was prolonged by a fixed time, though the held machines said after one round trip that they had nothing.

**Fix.** It goes on only while a machine has yet to look for that receive, or while the message is being fetched. The wait of the case takes 10 ms.

A wait can thus still pass its timeout by a round trip, and a receive can still match in the round trip after its cancel. It then gets only a message that had been turned away before, and that below the cap it would have had already.
Without those two, loops of short polls [never saw past the cap](short-probes-with-pauses-never-see-past-the-cap.md), so they stay.

**Cost.** None.

**Test.** The case of this name.
