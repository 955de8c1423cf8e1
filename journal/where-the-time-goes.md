# Where the time goes at full size

These are measurements of 39119017, and the first run of 4,000 ranks on 500 real machines.

**The step is its tail.** Half of the machines are done after 443 ms, and the last after 1,360. The last ones are those whose hosts take their cores away.
Leaving out the slowest tenth cut the step by 32 to 44%. Within a machine, the rank on the core that takes the card's interrupts is last.

## The questions

They were written down before any machine was started.

| Question | Why one host can't answer it | Machines, and their cost |
|---|---|---|
| An earlier run on 32 machines was slower than Open MPI's. Is that Orrery's fault, and in which phase? | A host has no real delay and no stolen time, and too few cores. | 32 machines of 8 cores, 80 core-hours |
| Does the main job run at its full size, and where does its time go? | The largest run had 50 machines, and tails grow with their number. | 500 machines of 2 cores, 375 core-hours |

## Method

These are virtual machines on shared hosts, joined by a tunnel that runs on their own cores. Speeds vary twofold and more, from minute to minute.
Among the 500, a round trip took 1.5 ms at the median and 10.5 at worst. A plain TCP stream got 0.15 to 2.1 Gbit/s, with a median of 1.3, for about 6 CPU seconds a GB.

- That network is over 20 times slower than the step needs, so most runs have `--scale 0.05`.
- Eight ranks can't compute on two cores. So **on 500 machines the ranks sleep through their 400 ms,** and test their reads every 2 ms. All traffic is real, and every byte is checked.
- On 32 machines there is a rank on every core, and it really computes. Each calibrates its own work to 400 ms.
- A patch to the benchmark logged each rank's phases, and held the trials below. Clocks were matched once, by datagrams, to about 1 ms. They drifted by up to 30 ms in later runs, which blurs starts and the allreduce but no whole step.

## The table

Each phase gives when half of the machines, 90% and the last had finished, in ms. These are medians over the steps.

| | 500 x 8, `--scale 0.05`, 20 steps | 500 x 8, full bytes, one step | 32 x 8, `--scale 0.05`, 20 steps |
|---|---|---|---|
| **The step** | **1,413** (worst 2,164) | **22,622** | **689** (worst 801) |
| The limit | 403 | 5,800 | 402 |
| The step with next to no traffic | 536 | | 523 to 616 |
| Left the barrier | 7, 21, 139 | 17, 37, 328 | 4, 9, 18 |
| Posted | 9, 25, 158 | 52, 88, 353 | 4, 10, 20 |
| Computed | 411, 428, 568 | 461, 497, 761 | 538, 599, 679 |
| Reads done | 414, 479, 981 | 3,614, 5,029, 16,084 | 538, 599, 679 |
| Halos done | 414, 481, 981 | 3,614, 5,032, 16,084 | 538, 599, 679 |
| Blocks done | 443, 663, 1,360 | 6,979, 11,057, 22,527 | 545, 602, 679 |
| Allreduce done | 1,372, 1,386, 1,435 | 22,540, 22,555, 22,610 | 685, 687, 693 |
| **The long tail** | **697** | **11,470** | **77** |
| The mean rank: computing | 400 | 400 | 416 |
| in the library meanwhile | 4 | 12 | 3 |
| kept from its core | 0 | 30 | 52 |
| waiting for reads | 12 | 3,493 | 0 |
| waiting for halos and blocks | 14 | 1,356 | 3 |
| waiting for others, up to the 90% (the rest) | about 225 | about 5,750 | about 125 |
| on disk | 0 | 0 | 0 |
| A machine's CPU during the compute: Orrery | 145 | 340 | 130 |
| the kernel and the tunnel (the rest) | about 300 | about 300 | not known |
| stolen by the host | 98 | 107 | 94 |

The limit is the longer of two times. One is the compute with an allreduce of three hops, or two on 32 machines. The other is the busiest machine's bytes at the best plain stream's rate: 72 MB, or 1,447 MB with full bytes.
Single reads were not timed. From the chains, a remote one took about 19 ms beside the full blocks, on the median machine.

## Why the last ones were last

**On 500 machines, a slower machine.** In all 20 steps, the last rank waited for a transfer with a machine that had lost half or more of its time to its host. 21 machines lost over a quarter throughout.
Such a machine holds up each of its 24 neighbours, and the allreduce too, which took 70 ms after the last rank had entered.
Being slow lasts for minutes, but not for ever: of the worst 25, 13 were among the worst 50 ten minutes later.

**On 32 machines, a slower core.** The ranks on the two cores that take the card's interrupts lost 104 and 63 ms, and the others 25 to 36. Open MPI's lost 100 and 55 there.
So the mean rank ended its compute at 470 ms, the mean rank of the slowest machine at 520, and the last rank at 668.

## Beside Open MPI

| Step, ms | Orrery | Open MPI, with `MPI_Testsome` | Next to no traffic |
|---|---|---|---|
| 32 x 8, three rounds | 689, 727, 674 | 683, 742, 686; and 818 without those calls | 564, 616, 523 |
| 32 x 6, off the interrupts' cores, once | 536 | 595 | 505 |
| 32 x 8, full bytes, once; the limit is 3,900 | 6,147 | 5,862 | |
| 500 x 2, really computing, once | 1,402 | 1,106 | 1,447 |
| 500 x 8, once | 1,413; and 1,833 through MPI | crashed, out of local ports | 536 |

So the earlier loss on 32 machines did not repeat, but nor did the lead that Orrery has on one host. The fourth row is all noise. Open MPI ran with `osc=sm,pt2pt`, and was not tuned after its crash.

## What was tried

| Trial | With it | Without | Verdict |
|---|---|---|---|
| 450 machines, without the 50 that had lost most time some minutes before; against the first 450 | 787, 749, 803 | 1,153, 1,128, 1,440 | **The largest gain.** It needs a tenth as spares, and a cheap way to change places. |
| A rank that falls 6 ms behind changes cores with the one that is ahead. One host, 2 x 8 at `--scale 0.25`, with a quarter of one core taken on each machine; ms added | 42, 39, 35 | 160, 158, 138 | **It works.** Calm runs added 17 to 26 without it, and 20 to 28 with it. |
| The same on 32 machines: the median machine's compute | 499, 502, 498 | 539, 537, 538 | It works there too. |
| The whole step in those runs | 898, 921, 582 | 845, 683, 689 | One starved machine decided the runs of 898, 921 and 845. Whether the moves provoked its host is not known. |
| All ranks move on to the next core every 10 ms | 719, 615 | 727, 674 | It works less well, and costs the mean rank 2 to 11 ms. |
| `--bind machine`, once | 804 | 689 | The kernel does not even the losses out. |
| No window under 16 MB, on 500 machines | 1,540, 2,685, 1,745 | 1,107, 1,324, 1,654 | **A wrong guess:** that windows take a starved peer for a queue. Most blocks do end sooner, but the worst reads end much later. |

The compute of the benchmark touches no memory, so these trials don't show what a move costs a real program's caches.

## Other limits

- **Reads that go to any rank ended the job.** With two thirds of the remote reads drawn from all 4,000 ranks, the first step took 5.7 s, and in the second, live machines "could not be reached".
  This network can hold a first packet to a new peer for seconds, and the machine named most was starved. Whether any was silent for 2 s is not known.
- **Recovery** of 3,992 ranks from a frozen machine gave the right answer, after 4.0 s to notice and 6.4 s to resume. On 32 machines, resuming took 0.9 s. Saving added 43% to the mean step, in one noisy run.
- **Start-up,** once the launchers had met, took under 1.2 s, and 5.2 s through MPI.
- **An allreduce of 8 B** on 32 machines took 8.3 ms, and 18 in a disturbed run. Plain datagrams took 5 to 8.

## On one quiet host

Medians and ranges of three runs, on 32 cores with a rank on each that is used. "Heavy" has eight times the halos and reads, and a tenth of the blocks. So an agent of 16 ranks has the operations of 128.

| ms | Step | Added to the compute | Open MPI's step |
|---|---|---|---|
| Full, 3 x 8; [the roofline](../docs/results.md) adds 25 | 515 (502 to 517) | 87 (77 to 89) | 643 (607 to 655) |
| Short, 3 x 8 | 14.5 (14.2 to 14.8) | 3.8 (3.5 to 4.1) | 16.4 (15.7 to 16.6) |
| 2 x 16 | 521 (501 to 526) | 97 (75 to 101) | |
| 4 x 8 | 518 (515 to 525) | 94 (91 to 97) | |
| 8 x 4 | 575 (551 to 576) | 145 (121 to 145) | |
| Heavy, 2 x 16 | 2,150 (1,990 to 2,220) | 1,720 (1,560 to 1,800) | 3,530 (3,390 to 3,570) |
| Heavy, 4 x 8 | 1,010 (965 to 1,050) | 589 (547 to 625) | |
| Heavy, 8 x 4 | 767 (743 to 787) | 339 (319 to 363) | |

The same 32 ranks under more agents stand in for an agent with several engines. That cuts the heavy step's cost to a fifth, but too many engines make the ordinary step dearer.
