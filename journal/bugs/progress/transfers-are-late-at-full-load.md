# Transfers are late at full load

**How it shows.** `make faults` ends with the status 3. In its plan `overload`, 12 ranks and 4 agents communicate without a pause on 6 cores. At 54760c1, 36,166 transfers were late in 12.5 million operations, by up to 4.7 times their bound.
Other cores of the host were busy. Before the fixes for the known bugs, 204 were late on another host, by up to 2.5.

**Found by.** `make faults`.

**Cause.** Inferred. The agents wait for the cores, and [the fixes](../../../docs/results.md#what-the-fixes-cost) have given them more to do for each transfer.

Most of it comes from the congestion windows, which take those waits for a queue in the network. These are single runs of the case, on four cores of a busy host:

| | Late transfers | The worst, over its bound |
|---|---|---|
| As it is | 130, 98 | 2.26, 1.97 |
| With workers that yield before they sleep, as they used to | 163 | 2.04 |
| No slice below 1 MB | 120 | 1.45 |
| The windows of slices allow 100 ms more delay | 7 | 1.13 |
| That, and slices of 2 MB | 16, 2 | 1.30, 1.19 |

**Why it is open.** [Earlier stalls under overload](../../stalls-under-overload-and-after-a-heal.md) were mended. Allowing that much delay at all times would make halos late on a slow link. A higher floor for the windows of fast links (`most_blameless`), or a `HostLoad` that notices shorter waits, may do without that harm. Neither has been tried.

**Test.** The case of this name, which is expected to fail.
