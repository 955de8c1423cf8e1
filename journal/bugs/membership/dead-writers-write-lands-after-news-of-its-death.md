# A dead writer's write landed after the news of its death

**How it showed.** On a sound link of 100 kbit/s, rank 0 had 20 writes of 8,000 B outstanding, and was killed. Rank 1 got `lost` after 4.3 s, called `give_up`, and repaired its region.
The dead rank's writes replaced the repair again and again, for up to 14 s after the event, in 5 runs of 5. Reads returned them, against promise 3.

**Found by.** A tester of the core.

**Cause.** The news of the death was behind the writes in the control stream, so it came by an [eviction](../../failures-behind-outages.md). That ended only the writes that were being fetched.
Nothing asked whether the source of an access that arrived later was lost. The same held for atomics, and for a rank that was evicted for a stop.

**Fix.** The evicting machine [refuses the rank's accesses and messages](given-up-peers-old-messages-arrive-after-an-eviction.md) until the stream has caught up.

**Cost.** One look at the source's record for each access, which was not measured.

**Test.** `tests/cases/dead-writers-write-lands-after-news-of-its-death` and `Evictions.ADeadRanksWritesAndAtomicsDoNotLandAfterItsEviction`.
The simulation now checks that no store lands while its target has been told that the origin is lost. Without the fix, 29 of 300 seeds with `--stops` fail, from 41400000 on.
