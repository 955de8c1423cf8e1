# The cost of a block

**Decision.** At most three copy workers, or one for every four cores, are taken from computing ranks at a time. Lending from 128 KB was committed and taken back: the short step gained nothing beyond the noise, and it would widen [an open bug](bugs/memory/lent-pages-are-read-after-a-failed-send.md).
The way that the bytes take stays: no other was clearly cheaper.

## The problem

With a rank on every core, the Larkspur step added 96 ms to its compute, and [a profile](where-the-steps-time-goes.md) put two thirds of that down to blocks.
The checksum cost 11 to 27 ms, of which [the sums themselves explained only 13](checksums.md).

## The floor

A throw-away program moved cold bytes over loopback TCP in pieces of 1 MB, with one thread at each end. It has no hand-over, header or window, so it is the floor of each design.
The figures are ms of CPU time for a GB, from one run each of 400 MB a connection. Zen 3 is a quiet 32-core virtual machine, and Zen 5 is four cores of a busy one.

| Today's way | Zen 3, 3 connections | Zen 3, 12 connections | Zen 5, 2 connections |
|---|---:|---:|---:|
| `vmsplice` | 49 | 46 | 57 |
| The sender's sum | 117 | 236 | 64 |
| `splice` to the socket, with TCP at both ends | 119 | 141 | 138 |
| `splice` from the socket | 38 | 58 | 98 |
| The one copy | 212 | 377 | 256 |
| The receiver's sum | 49 | 77 | 38 |
| **In all** | **583** | **935** | **651** |

**The two passes over memory take twice as long when every core makes them at once.** That is the part of the checksum's cost that had not been traced: the sender's pass also slows everybody's copies.

| In all, with one change | Zen 3, 3 | Zen 3, 12 | Zen 5, 2 | Verdict |
|---|---:|---:|---:|---|
| None, again | 578 | 967 | 592 | This is the noise. |
| No sums | 384 | 530 | 538 | |
| The receiver sums after each 128 KB of its copy | 593 | 845 | 645 | The sum itself is no quicker, as a piece of 1 MB is still in the cache. |
| A stand-in for a CRC that folds 256 bits at a time | 518 | 859 | 690 | Its sums took 114 and 48 on Zen 3, as ISA-L's do. On Zen 5, ISA-L runs `crc32_iscsi_by16_10`, which folds 512. |
| That, over four pages side by side | 543 | 833 | 714 | The cold sum took 102, which is not worth a CRC of our own. |
| `recv` straight into the buffer | 591 | 880 | 551 | It would hand the rank the socket. |
| `recv` into a warm buffer, the sum, and non-temporal stores | 588 | 720 | 610 | It gains only when memory is the limit. An emptied pipe would not disarm such a copy. |
| Plain `send` | 677 | 1,032 | 561 | |
| Plain `send` and `recv` | 658 | 1,003 | 438 | Worse on one host and better on the other. |
| Huge pages at both ends | 515 | 816 | 406 | See below. |
| Source and target at the same place in their pages | 533 | 914 | 639 | The application chooses that. |

The library could turn buffers into huge pages with `MADV_COLLAPSE`. That took 393 to 3,540 ms for a GB, so it repays only after many uses of a buffer, and it locks the rank's address space meanwhile.
With huge pages from the start (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), the step on Zen 3 gained nothing beyond the noise, so it was not built.

## What each change gains by itself

`orrery bench larkspur` on the quiet Zen 3, with the checksum on. Each cell has three alternating runs, with the seeds 101 to 103, of 5 steps (4 for 2 x 16, and 100 short ones).
"Added" is the step less its compute, and "lost" is what the mean rank loses while it computes. The last column is CPU time for each machine and step. All are in ms.
Other tenants took 10 s from the first run.

| 3 x 8 ranks | Added | Lost | Couriers |
|---|---|---|---|
| Before | 133, 85, 84 | 100, 74, 73 | 319, 232, 234 |
| Turns and slices of 4 MB | 112, 90, 84 | 87, 79, 72 | 267, 248, 233 |
| The windows allow 20 ms more delay | 110, 101, 84 | 87, 82, 72 | 281, 267, 235 |
| **Three workers at once** (A) | 119, 81, 79 | 89, 70, 66 | 235, 191, 190 |
| Two at once | 132, 79, 76 | 91, 68, 65 | 229, 180, 178 |
| Two, with 4 MB and the longer delay | 136, 88, 73 | 88, 71, 65 | 223, 200, 181 |
| A, with 4 MB and two lanes to a machine | 103, 94, 75 | 83, 75, 64 | 221, 213, 191 |
| A, with huge pages | 101, 92, 78 | 81, 75, 66 | 202, 198, 178 |
| A, with the checksum off | 128, 79, 66 | 84, 66, 59 | 161, 138, 126 |

With a limit, workers also sleep on a futex. `std::atomic::wait` yields first, and a worker that has yielded to a computing rank can't be woken.
Two at once is slightly cheaper than three. But promise 5 holds a machine to half of raw TCP's rate each way and half of a raw copy's, all at once, and by the first table two workers would have little to spare.

A worker that has had its lane for 3 ms no longer counts, so neither a slow page nor a busy core keeps the other lanes waiting. That form ran on a second Zen 3, whose other tenants took 20 to 87 s from each run.

| 3 x 8 ranks, second host | Added | Lost | Couriers |
|---|---|---|---|
| No limit | 114, 127, 159 | 89, 98, 103 | 274, 307, 293 |
| **A** | 106, 110, 108 | 77, 87, 83 | 216, 233, 213 |
| A, with turns of 4 MB | 111, 165, 127 | 83, 100, 90 | 224, 238, 211 |
| A, with those, and slices of 1 to 4 MB | 128, 116, 122 | 84, 88, 85 | 222, 224, 217 |
| A, with the checksum off | 127, 113, 89 | 79, 79, 67 | 144, 150, 134 |

**Turns and slices of 4 MB were not taken.** The 7 ms that they had once gained did not come back on either host. A pipe holds 1 MB, so they save turns, but few errands.

The cost falls evenly: on the quiet host, the worst rank lost at most 2 ms more than the mean rank of the busiest machine.

| Short step | Added | Lost | Workers and couriers |
|---|---|---|---|
| Before | 5.2, 5.3, 4.9 | 2.6, 2.6, 2.3 | 14.4, 14.8, 13.5 |
| A | 5.6, 5.0, 5.2 | 2.4, 2.5, 2.1 | 13.5, 14.5, 12.3 |
| A, **lending from 128 KB** | 5.4, 5.1, 4.9 | 2.1, 2.2, 1.9 | 11.6, 11.9, 10.5 |

Lending adds the round trip of a confirmation. So the least length grows with the round trip, from 128 KB at 250 us to 1 MB at 2 ms.

## Why 2 x 16 is so much worse

It is not the blocks. With the limit, a rank there lost 72, 73 and 67 ms while it computed, as in 3 x 8, and without it 79, 82 and 71. But 130, 115 and 94 ms of reads were left when the compute had ended.
The one control thread used 426 to 488 ms of CPU time in each step, so it is saturated. Shorter pauses between its rounds, longer time slices and more frequent moves gave nothing that the second host's noise let through.

## What is left

For each machine and step of 3 x 8, in the quietest run:

| Part | CPU time, ms | Floor, ms |
|---|---:|---:|
| Couriers: lending and the one copy | 126 | about 150 |
| Couriers: the two sums | 64 | about 80 |
| Copy workers: splices, TCP and hand-overs | 121 | about 75 |
| The control thread | 222 | |

The floors are the first table's first column for 576 MB, of which 480 cross machines. So blocks as a whole now cost what the bare design does, and only the workers' hand-overs are clearly above it.

## Wrong guesses

- That the windows collapse in the step, and so make slices small. Allowing more delay left their number as it was.
- That some 900 slices of under 4 KB in each step were halos on the lanes. They are the collector's fetches, which share the windows but come in the control stream.
