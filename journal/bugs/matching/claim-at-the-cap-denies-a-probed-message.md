# A claim at the cap denied a probed message

**How it showed.** At the cap on envelopes, a probe finds a message, and a claim for it that doesn't wait then says no_message, though nobody has taken it. It is enough that the rank has received any other message in the last 50 ms or so. Nothing is lost, but nothing names the cap either, so a program that drains its queue until no_message ends too early.

**Found by.** The independent test of a record against every promise, by a model.

**Cause.** A probe's pick goes back to its sender. With a little room the rank no longer counted as being at the cap, but its senders were held back until the next tick. A miss in between was reported as `no_message`.

**Why the checks missed it.** No test freed one envelope between two looks.

**Fix.** While machines hold messages back, such a miss passes through `Searcher::cancel`, which waits until they have looked. Saying `envelope_limit` was the other option, but that is an error for a rank that has room.

**Cost.** A probe or claim that doesn't wait can then take a round trip, or half a second if a machine is silent.

**Test.** The case of this name, and `Polling.WithALittleRoomAProbeOrClaimThatDoesNotWaitStillFindsItsMessage`.
