# Many posted masks killed the agent

**How it showed.** A rank posted 80,000 receives, each with its own mask. When their messages came, the agent stood still for seconds, and its ranks killed it.

**Found by.** The audit of 99c9612.

**Cause.** Each arrival cost a hash lookup for every shape that was posted, and so did each new receive a comparison. All the frames of one read, over 3,000, were handled without a pulse.

**Fix.** Reading a stream is a `Stint`, which ends after 1 ms. The rest waits for the next round, and the socket isn't read meanwhile. That holds for the machine's own stream too. The work is smaller as well. `PostedShapes` keeps the shapes in the order in which they came into use, so a search ends at the first that is younger than its match, and it knows the bits that each shape's receives agree on, which spares most lookups.

**Cost.** One look at the clock for every eight frames. A message that matches late or not at all still costs a comparison for each shape, and the frames behind it on its link wait for that.

**Test.** `SlowFrames.AreReadAFewAtATimeAndInOrder`, `simulate --stints`, and the case of this name. `Matching.AMessageFindsTheOldestReceiveThatAcceptsIt` checks the order against a plain list.
