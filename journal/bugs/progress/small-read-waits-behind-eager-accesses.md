# A small read waited behind another rank's accesses

**How it showed.** One rank posted 1,000 reads or writes of 64 KB. A read of 256 B by another rank of its machine then took 550 ms at 1 Gbit/s, with a bound of 58.

**Found by.** The audit of 99c9612.

**Cause.** All eager accesses towards one machine shared one first-come line. And lines took turns by operation, so each of many halos waited for a whole access.

**Fix.** A `FairQueue` orders accesses by when they would end if all shared the link equally. It follows that ideal schedule exactly. Ordering by bytes served plus length would not do, as
all of a burst has the same key, and a short operation that comes after the first has left goes behind the rest. Shortest first could starve a long one. Lines now take turns of equal bytes. The read takes 2 ms.

**Cost.** An access that has to wait passes through a tree and a heap, which was not timed. Accesses of different lengths now overtake each other, as the contract has always allowed.

**Test.** `tests/cases/small-read-waits-behind-eager-accesses`, `Fairness.ShortAccessesPassLongOnesThroughoutABurst` and `Fairness.ManyHalosDoNotEachWaitForAnAccess`.
