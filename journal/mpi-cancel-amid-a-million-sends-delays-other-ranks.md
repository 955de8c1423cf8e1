# A cancel amid a million sends delays other ranks

**How it showed.** Over Orrery, a rank cancelled a million unmatched sends in no order. A message between two other ranks took 319 and 364 ms, against 9 to 12 ms when it cancelled from either end. With a compiler on the same cores it took up to 2 s.

**Found by.** A measurement of [the index by ticket](mpi-cancels-behind-a-kept-send-stall-other-ranks.md).

**Cause.** The index is built as searches pass the envelopes, and one recall's search is one step of the agent's. That comes once, until the queue has been empty. A recall of a message that has matched meanwhile passes them all too.

**Fix.** None yet. An index from the start would pass the 96 B of an envelope in every flood. The recalls would have to wait outside the stream while it is built in steps, and be dropped with their link's epoch.

**Cost.** None.

**Test.** The case of the same name, which is expected to fail.
