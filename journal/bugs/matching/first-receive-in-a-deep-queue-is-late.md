# The first receive in a deep queue was late

**How it showed.** Among a million waiting messages, a receive for one of them took 130 to 250 ms, with a bound of 52.

**Found by.** The audit of 99c9612.

**Cause.** A queue had no view until a receive needed one, and that receive waited until every envelope was indexed.

**Fix.** A queue that gets 4,096 deep starts a view by itself, for the shape that was last asked for, or else for exact receives. A receive of another shape doesn't wait for a view: it walks the queue. Once walks have added up to the queue's length, each also drafts a part of a view.

**Cost.** A flood is indexed as it arrives, even if it is then received in order. That takes up to 24 B more for each envelope, within the budget of 96. A long burst of receives of a new shape takes longer than before, as it pays for walks beside the view.

**Test.** `DeepQueue.HasAViewForItsFirstReceive`, and the case of this name.
