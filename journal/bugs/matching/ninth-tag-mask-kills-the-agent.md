# A ninth tag mask killed the agent

**How it showed.** A rank with 1.8 million waiting messages had searched them with eight shapes of receive, and posted a thousand of a ninth. The agent stood still for seconds, its ranks killed it, and the messages that it had confirmed were gone.

**Found by.** The audit of 99c9612.

**Cause.** A queue had at most eight views. A receive of any other shape walked all of it at once, and a turn admitted 256 such commands, whatever they cost.

**Fix.** A new view takes the place of the one that was used least recently. A walk goes in steps, between which the receive stays in its ring. Taking a message no longer finishes a view that is being drafted in one go. And a rank's turn is a `Stint`, which ends after 1 ms. So does the taking of turns, which goes on with the next rank in the next round.

**Cost.** One look at the clock for every eight commands. A program that cycles through more than eight shapes on a deep queue still pays a walk for many of its receives, but only it waits.

**Test.** `DeepQueue.WalksInStepsForEachNewShapeAndSoonHasItsView`, `Turns.EndWhenTheirCommandsTakeLong`, and the case of this name. `Matching.ADeepQueueFindsTheSameWhateverHappensBetweenItsSteps` checks the order against a plain list.
