# The provider sent to the wrong peer after a removal

**How it showed.** A program inserted A and B into a table, removed A, and inserted C and D without asking for their indices. By fi_av(3), those are 0 and 2. Its send to 2 succeeded, and was received by C.

**Found by.** A tester of the provider.

**Cause.** The address vector always appended.

**Fix.** An address gets the lowest vacant index. One that is refused gets none.

**Cost.** An index that has been removed names the next peer that is inserted, as in libfabric's own providers, and no longer gives `FI_EINVAL` for good.

**Test.** `tests/cases/provider-sends-to-the-wrong-peer-after-a-removal`, and `Addresses.EachGetsTheLowestVacantPosition`.
