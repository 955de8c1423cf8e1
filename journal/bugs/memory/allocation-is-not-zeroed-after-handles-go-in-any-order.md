# An allocation was handed out again while it was in use

**How it showed.** An `Allocation` was destroyed just before the request that received into it. The message landed in the next allocation. A send in that order would carry
zeroes or another owner's bytes, and a remote write could land likewise through a `Region` that went last.

**Found by.** The audit of 99c9612.

**Cause.** The arena cleared a range when it was freed, and reused it at once.

**Fix.** The arena counts the requests and regions that use each allocation, and holds a freed one back until the last has ended. It is cleared at the next drop of a
request or region, or the next call to the allocator, since completions are taken under a lock that must be brief. Under a region alone, the pages go at once as before, and only the addresses are held.

**Cost.** A request on an allocation takes a look-up and two brief locks. Memory that is freed under a request goes back to the system later.

**Test.** `Registration.AnAllocationThatIsFreedUnderItsRequestsIsNotUsedAgainBeforeTheyEnd`, `Registration.NorIsOneThatIsFreedUnderARegion`, and the case of this name.
