# A halo waited behind fetched payloads

**How it showed.** A rank was sent 1,000 messages of 64 KB and then a halo, and posted its receives late. The halo took 470 ms at 1 Gbit/s, with a bound of 54.

**Found by.** The audit of 99c9612.

**Cause.** A payload of up to 64 KB that had been declined or left behind was fetched in one turn, and turns were first come.

**Fix.** Both of the `Puller`'s queues are [fair queues](small-read-waits-behind-eager-accesses.md). What is fetched through the control stream also has a window that follows delay, where it had a fixed megabyte.

**Cost.** That window starts at 256 KB, plus an allowance for a long link. The effect on speed was not measured.

**Test.** `tests/cases/halo-waits-behind-fetched-payloads`, and `Fairness.AShortFetchPassesLongOnes`.
