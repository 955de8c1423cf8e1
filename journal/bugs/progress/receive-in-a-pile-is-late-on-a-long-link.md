# A receive in a pile was late on a long link

**How it showed.** In the seed 43421538 of `--piles`, with a cap of 54 envelopes and a round trip of 10 to 20 ms, four transfers took up to 1.19 times their bound. It was the only late seed of 25,000.

**Found by.** The simulation.

**Cause.** Not the pile. A trace of the frames showed that the connection was replaced in the middle of the transfer, with no fault between the two machines, which took 42 ms.

A machine lists a dead rank for 6 s. From 4.4 s on, a failed operation that still waits for that rank's answer or slice [ends by an eviction](../../failures-behind-outages.md), which takes a new connection.
But such operations were known only by their slot. Here a rank had died 4.6 s before and had been restarted. Another was then killed while it had operations under way with the successor.
Their answers were not due for a round trip, and yet the next tick took them for the old death's.

**Fix.** They are known by their incarnation too. A failure is not waited for by an operation with a later start. If that start fails too, it has its own 4.4 s.

**Cost.** None was measured. A match past the cap [can still take three round trips](../matching/receive-past-the-envelope-cap-is-late.md).

**Test.** `Evictions.AnOldDeathCostsNoConnectionWhenATransferWithTheSuccessorFails`. The case of this name runs that test.
