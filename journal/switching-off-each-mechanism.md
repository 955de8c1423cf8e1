# Switching off each mechanism

**Decision.** First-use timing is deleted. Head starts and the matcher's lookahead are worth next to nothing in a whole step, and so are no reason to keep a matcher in the agent.
Lookahead went with that matcher. Head starts turned out not to need it, and stay for the slowest steps on slow links.
Moving the control thread, batching, the use of waiting ranks' cores and the rings' prefetches stay.

## The problem

Each special mechanism was added for one measurement, and the system has changed around it since. The [last attempt](sharing-cores-with-ranks.md#each-mechanism-switched-off) to weigh them
compared separate short runs, which vary by 10 ms, so it could not see anything smaller.

## How it was measured

This time the switches work within one run. They are a word in a file that every process maps. The benchmark runs each step's traffic once for each switch, in a rotating order,
so the same processes and the same traffic are compared within seconds of each other. Commit e00200b has the switches and the script, and the next one removes them.

All figures are from 32-core EPYC virtual machines unless a Xeon is named, and from the data path in which the agent matches every message. The shaped links carry 1.6 Gbit/s between four machines of 8 cores,
at `--scale 0.06`. A cell is the mean of what switching off adds to a step, in ms, with its standard error. A dash means that the mechanism's code doesn't run in that setting.

| Switched off | Full | Short | Reference | Dense | Shaped, 6 ranks | Shaped, 8 ranks |
|---|---|---|---|---|---|---|
| *The step with everything on, and the pairs of steps* | *486, 16* | *14.8, 200* | *421, 16* | *458, 14* | *417, 12* | *465, 16* |
| Head starts | -0.6 ± 1.6 | -0.07 ± 0.06 | -1.3 ± 1.4 | 2.6 ± 2.3 | **2.2 ± 1.0** (100 pairs) | 3 ± 7 |
| Lookahead, and the matcher's and rank's prefetches | 1.5 ± 2.7 | 0.05 ± 0.08 | -2.7 ± 1.6 | 0.3 ± 1.9 | -2.2 ± 2.6 | not run |
| The rings' prefetches | 1.4 ± 2.1 | 0.03 ± 0.07 | -0.6 ± 1.3 | 0.8 ± 1.8 | -3.0 ± 2.6 | not run |
| Using the cores of waiting ranks, once called borrowing | 3.3 ± 1.9 | -0.14 ± 0.07 | 0.3 ± 1.2 | 0.3 ± 1.2 | -2.4 ± 2.2 | 6 ± 7 |
| Moving the control thread, which replaced rotation | **145 ± 7** | **2.9 ± 0.1** | - | - | - | **39 ± 6** |
| Batching, which replaced naps | **10 ± 2** | **0.38 ± 0.07** | - | - | - | 1.7 ± 4.5 |

No message got a head start in the first four settings, so those cells show what the method reports for no change at all.

## Head starts

On shaped links with spare cores, 6% of the blocks got one, and the mean step gained half a percent. They were built for the tail, where [they once took the p99 from 1.056 to 1.015](a-head-start-for-late-receives.md).
Here the three slowest of 100 steps took 429, 433 and 480 ms with them, and 440, 442 and 457 without. That is 2% off the second and third, and one run can't say more.
The blocks of that setting are at most 15 MB, against a head start of at most 8. At Larkspur's real sizes they would be worth less.

## Lookahead and prefetches

Lookahead starts at queues of 8,192 entries, and the step has 3,000. With `--backlog 100000` in the reference setting, switching it off added 6 ± 9 ms to a step of 421, and switching off
all of the matcher's prefetches -4 ± 8. Only `orrery bench matching` sees it. These are medians of five runs, in us for one match among 100,000, and in brackets over that among 100:

| | EPYC: messages | Receives | Xeon: messages | Receives |
|---|---|---|---|---|
| Everything on | 0.91 (1.4) | 0.40 (2.1) | 0.87 (1.8) | 0.48 (2.2) |
| No lookahead | 1.13 (1.7) | 0.47 (2.6) | 1.46 (2.9) | 0.77 (4.3) |
| Nor any other prefetch in the matcher or the rank | 1.18 (1.8) | 0.44 (2.3) | 1.83 (3.6) | 0.83 (3.5) |

So without lookahead a deep match costs 0.1 to 0.6 us more, and **misses the target of twice a shallow one** in three columns of four. Two missed it narrowly before. The few prefetches inside a search stay, as they are one line each.

The rings' four prefetches stay too. Without them a local message of 16 B takes 0.84 us instead of 0.75 on the EPYC, and 0.74 instead of 0.65 on the Xeon (medians of nine runs).

## Waiting ranks' cores

By whole steps this would have gone, since a step hardly ever has a rank that waits while blocks are left. But a program that waits for its block is the commonest kind.
This is one block of 256 MB on the Xeon, in GB/s, as the median of three alternating runs:

| Ranks and cores of a machine | With | Without |
|---|---|---|
| 3 on 4, between two machines | 8.4 | 2.2 |
| 2 on 4, between two machines | 8.4 | 4.5 |
| 6 on 8, within the machine | 15.6 | 4.6 |
| 4 on 4, between two machines | 6.5 | 6.5 |

It stays for machines with spare cores. On a full machine it shows no gain, but leaving it out there would add a case and remove no line.

## First-use timing

Where registering memory takes time, the sender timed pulling a new buffer of under 8 MB against copying it, and [took the quicker way](choosing-a-protocol.md#the-same-choice-on-another-host).
Only the emulated cards charge for registering, so it never ran in any column above. Its best case among the steps is the short step's blocks under `infiniband-100`, here with two spare cores.

| In place of timing | Added to a step of 11.4 ms (100 pairs) | With `--fresh-buffers` | `sweep --fresh-buffers`, worst over best: EPYC | Xeon |
|---|---|---|---|---|
| Nothing: timing is on | | | 1.03 | 1.02 |
| **Always pull** | 0.00 ± 0.08 | -0.12 ± 0.09 | 1.22 | 1.37 |
| Always copy on the first use | -0.01 ± 0.08 | -0.05 ± 0.09 | 1.68 | 1.01 |

I had expected `--fresh-buffers` to exercise it. But under 1% of the blocks were first uses even then, because the allocator hands back addresses that the registration cache already knows.
Only the sweep, which puts every message at an address of its own, gains from it. **Always pulling** is the better fixed rule across the two hosts, and needs no table of recent buffers either.
That removes about 170 lines, and the selector's only state. The price is up to 1.4 times for a message of a few MB from memory that has never been sent.
