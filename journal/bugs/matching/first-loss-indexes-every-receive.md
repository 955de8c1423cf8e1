# The first news of a loss indexed every waiting receive

**How it showed.** `agent-frozen-by-a-burst-of-peer-news` failed once on overloaded cores. On busy ones, its send took 0.24 s of the 1 s that it may.

**Found by.** That case.

**Cause.** To find the receives that name a lost peer, the matcher put all of them into both of its indexes, under the endpoint's lock. The index by tags misses the cache for each one.

**Why the checks missed it.** The case's limit is twenty times the contract's.

**Fix.** News lists receives only by their sources. For a million receives with different tags, the first news took 180 to 194 ms of processor time in three runs, and now takes 22 to 27.
Listing each receive at its post would leave nothing to do, but every small message would pay for that.

**Cost.** One more comparison for each post, and two for each match.

**Test.** `ManyReceives.AreNotIndexedByTheirTagsForNews`.
