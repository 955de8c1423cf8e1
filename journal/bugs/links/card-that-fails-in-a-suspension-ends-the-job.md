# A card that failed in a suspension ended the job

**How it showed.** Two machines with two cards each were stopped for 6 s, and the first card's switch failed meanwhile. When they woke, each dropped the other.

**Found by.** [A review](../../breaking-shards-and-cards.md).

**Cause.** An agent that wakes has 0.1 s to learn whether the others were paused too. It asked over the card that had last been best, and probes need longer than that to find a failed one.

**Fix.** From its waking to its first tick, an agent sends each datagram on all paths, and calls the other's kernel on all.

**Cost.** Up to four times the calls and descriptors for that moment. Nothing with one card.

**Test.** The case.
