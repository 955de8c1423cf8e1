# Transfers are late at full load

**How it shows.** `make faults` ends with the status 3. In its plan `overload`, 12 ranks and 4 agents communicate without a pause on 6 cores. At 54760c1, 36,166 transfers were late in 12.5 million operations, by up to 4.7 times their bound.
Other cores of the host were busy. Before the fixes for the known bugs, 204 were late on another host, by up to 2.5.

**Found by.** `make faults`.

**Cause.** Inferred. The agents wait for the cores, and [the fixes](../../../docs/results.md#what-the-fixes-cost) have given them more to do for each transfer.

**Why it is open.** [Earlier stalls under overload](../../stalls-under-overload-and-after-a-heal.md) were mended. Taking the added work back would bring back hangs and lost data, and no other way was tried.

**Test.** The case of this name, which is expected to fail.
