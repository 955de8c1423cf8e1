# A cancel amid a million sends held up its receiver

**How it showed.** Over Orrery, a rank cancelled the middle one of a million unmatched sends. That took 200 to 260 ms, in which the receiver's matcher did nothing else.

**Found by.** A measurement of [the delay to other ranks](mpi-cancel-amid-a-million-sends-delays-other-ranks.md), by a model.

**Cause.** The search for a recalled envelope put all that it passed into the index by sequence number, at about 200 ns each.

**Fix.** One search takes in a thirty-second of those that are left, or 1,024, and only looks at the rest. The cancel then takes 16 to 18 ms.

**Cost.** Many cancels in no order pass the queue some 30 times before it is indexed, at a few ms each.

**Test.** The case of this name.
