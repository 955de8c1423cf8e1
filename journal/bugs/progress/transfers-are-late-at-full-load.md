# Transfers are late at full load

**How it shows.** `make faults` ends with the status 3. In its plan `overload`, 12 ranks and 4 agents communicate without a pause on 6 cores. At 54760c1, 36,166 transfers were late in 12.5 million operations, by up to 4.7 times their bound.
Other cores of the host were busy. Before the fixes for the known bugs, 204 were late on another host, by up to 2.5.

**Found by.** `make faults`.

**Cause.** Inferred. The agents wait for the cores, and [the fixes](../../../docs/results.md) have given them more to do for each transfer.

Most of it comes from the congestion windows, which take those waits for a queue in the network. These are single runs of the case, on four cores of a busy host:

| | Late transfers | The worst, over its bound |
|---|---|---|
| As it is | 130, 98 | 2.26, 1.97 |
| With workers that yield before they sleep, as they used to | 163 | 2.04 |
| No slice below 1 MB | 120 | 1.45 |
| The windows of slices allow 100 ms more delay | 7 | 1.13 |
| That, and slices of 2 MB | 16, 2 | 1.30, 1.19 |

**What has been done.** A window that its link has lately carried in 8 ms may meet 30 ms of delay, since it can't have made that queue. And an agent whose ranks have no cores of their own has six copy workers instead of two, since each mostly waits for a core.
These are single runs of about 25 s, all six side by side on one 32-core EPYC:

| | 12 ranks on 6 cores: late, worst | Transfers | 8 ranks on 4 cores: late, worst | Transfers |
|---|---|---|---|---|
| Neither | 2,772, 6.9 | 101,021 | 1,280, 5.4 | 71,725 |
| The windows | 2,120, 6.9 | 115,018 | | |
| The workers | 1,251, 6.1 | 103,390 | | |
| **Both** | 366, 3.6 | 94,532 | 217, 3.0 | 65,682 |

On another host, runs of 10 s on 4 cores had 102 late with neither, 3 with windows that never shrink, 13 with the workers alone, and none with the workers and a first form of the windows' rule. That form trusted the best rate ever seen, which an older test rightly refused:
a path may have come to be shared. A later run of it, beside builds, had 12. Longer turns, coarser slices and doing without couriers gained nothing that showed.

**A second attempt** ran the case twice for each variant, eight at a time on a quiet 32-core EPYC. The switches are on the branch `s5/step-switches`.

| | Late transfers | The worst, over its bound |
|---|---|---|
| As it is, four runs | 35, 53, 31, 76 | 2.12, 2.42, 1.50, 2.16 |
| The host counts as overloaded from waits of 3 ms (L) | 32, 39 | 1.82, 1.94 |
| The rule above holds for a window of 24 ms, not 8 | 7, 11 | 1.43, 1.30 |
| For one of 50 ms, which may meet 100 ms of delay | 13, 15 | 1.95, 1.48 |
| Ranks without cores of their own are five steps nicer too | 6, 1 | 1.65, 1.23 |
| That, and L | 2, 1 | 1.85, 1.11 |
| They are ten steps nicer | 1, 0 | 2.20, 0.92 |

So most of what is left is the agents' wait behind the ranks. No variant holds in both runs, and none was taken: a nicer rank gives way to every other process on a shared host, and cannot take that back.
Longer windows would lengthen the queue in front of halos on a slow link.

**A third attempt** listed every transfer near its bound. In one run all five late ones were [buffer-only sends whose copies met fresh pages](buffer-only-send-is-late-in-fresh-pages.md), which is mended, and so is [the order of a machine's blocks](block-that-lags-is-late-behind-a-later-burst.md).
These are alternating runs of 15 s, on four cores of their own on a busy 32-core EPYC, where raw TCP moved 1 GB/s:

| | Late transfers | The worst, over its bound |
|---|---|---|
| Before | 2, 2, 0, 2, 0 | 1.04, 1.10, 0.95, 1.06, 0.78 |
| With both | 0, 0, 2, 0, 0 | 0.99, 0.79, 1.28, 0.91, 0.87 |

So the case now holds in some runs, and not in all. What is left are blocks of 4 MB and now and then a halo, a few at the same moment.

On that host `orrery bench deadline --case stream` with no spare core took 0.39 to 0.65 of its bound in six runs, before either change. Bursts of 24,000 halos of 744 B each way between two machines took 42 to 72 ms, of 134 allowed.

The one late transfer of `wide/wide`, at 1.02, was not traced. That job needs the whole host. On eight shared cores it had 13,000 late transfers before and 26,000 after, in one run each.
With 40 machines on four cores, alternating runs had 41, 158 and 798 before, and 122, 155 and 118 after.

**Why it is open.** The bound gives every link the rate of a lone TCP connection, all at once, and the cores are saturated. Allowing more delay at all times would make halos late on a slow link.

**Test.** The case of this name, which is expected to fail.
