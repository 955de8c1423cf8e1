# A block that lagged was late behind a later burst

**How it showed.** `make faults` had one late transfer in `full/fetching-ahead`, at 1.02 of its bound. Run again, that job had one at 1.02 too. Each of its two worst would ideally have ended just before several others began on its link.
Random blocks of up to 4 MB at 1 Gbit/s show the same in the simulation, with no fault and no lack of cores.

**Found by.** `make faults`, and a list of the transfers that overlapped the worst ones.

**Cause.** Transfers took turns slice by slice. One that was 20 ms behind the ideal schedule then shared the link with all that came next, so its lag was multiplied by their number. The bound doesn't count them, since ideally it had ended.

**Fix.** The transfers from one machine are asked for whole, in the order in which they would end if all shared the link. None ends later for that, and most end sooner.
One that has been served early still counts towards its machine's share of a port until its ideal end. Otherwise the last of 64 equal blocks would get one transfer's share beside another machine's 64.

These are the late transfers of 3,000 in the simulation, with Poisson arrivals at a share of the ports' rate. The last column is the worst of them all, over its bound.

| | 6 machines, 50% | 3 machines, 70% | 3 machines, 85% | 6 machines, 85% | Worst |
|---|---|---|---|---|---|
| Slice by slice | 2 | 14 | 47 | 34 | 2.25 |
| **Whole, with the ideal count** | 5 | 8 | 23 | 21 | 1.97 |
| Whole, with the real count | 3 | 5 | 14 | 15 | 2.02 |
| The ideal count plus one | 4 | 4 | 18 | 12 | 1.68 |
| The ideal count, and no machine is held back for being ahead | 2 | 7 | 15 | 26 | 1.69 |

The third and fourth rows are unfair to a machine with many transfers, and the fifth undoes [an older fix](../../keeping-the-deadline.md#the-sending-port).
What is left comes from [other machines' transfers](block-that-lags-is-late-behind-another-machines-burst.md).

The job of `fetching-ahead` ran without faults for 70 s at a time on two cores, with about 100,000 transfers:

| | Late | Over 0.8 of the bound | Worst |
|---|---|---|---|
| Slice by slice | 0, 3 | 9, 8 | 0.89, 1.26 |
| **Whole, with the ideal count** | 0, 0 | 1, 0 | 0.87, 0.71 |
| The ideal count plus one | 1, 0 | 12, 1 | 1.07, 0.97 |

With its faults, beside `infiniband-100` on four cores, the job's worst transfer went from 1.02 to 0.75 in one run each.

**Cost.** Larkspur's step on 2 x 2 ranks added 184 to 190 ms to its compute, against 184 to 201 before, in three alternating runs on a busy host.
With 8 ranks at full load on 4 cores, 135,000 to 139,000 transfers were made in 15 s, against 143,000 to 148,000. That form cut the last of several blocks as finely as a lone one. The final form made 143,000 and 156,000, against 142,000 twice.

**Test.** The case of this name, and `FairQueue` in `tests/progress`.
