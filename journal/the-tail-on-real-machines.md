# The tail on real machines

Even cores, the replacement of slow machines and a team's cheap generations had only run on one host. These questions were written down before any machine was borrowed.

| Question | Why one host can't answer it | Smallest cluster |
|---|---|---|
| With a rank on every core, does Orrery add at most half of what Open MPI adds to a step without traffic? What do even cores gain? | A host has no card whose interrupts take one core, and too few cores. | 32 machines of 8 cores |
| Does a team with a tenth as spares find the slow machines, pause for at most 1 s, and take its step to two thirds? Does it resume within 2 s of an error? | Which machines are slow, and for how long, can't be staged, and tails grow with the number of machines. | 500 machines of 2 cores |
| Do reads that go to any rank lose a live machine, and does their step take at most 1.5 times as long? | The first packet to a new peer is slow only on a network of that size. | The same |

These are virtual machines on shared hosts, joined by a tunnel that runs on their own cores. Speeds vary between runs, and processors by up to twofold between machines. Every byte was checked.

## 32 machines of 8 cores

This is 76aed371, with `larkspur --scale 0.05 --own-work-rate --steps 15 --phases` and a rank on every core. The four contenders took turns, with a new seed for each round. It took 50 core-hours.
Open MPI ran on its own transports, with `--testsome`. The floor is Orrery with next to no traffic, and with even cores off, since Open MPI has none.

| Median step, ms | Round 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Orrery | 615 | 600 | 630 | 614 | 614 |
| With `ORRERY_EVEN_OUT=off` | 740 | 741 | 723 | 753 | 740 |
| Open MPI | 728 | 746 | 765 | 782 | 767 |
| The floor | 532 | 502 | 516 | 499 | 518 |
| **What Orrery adds, over what Open MPI adds** | **0.43** | **0.40** | **0.46** | **0.41** | **0.39** |
| The same for the median machine's own end | 0.56 | 0.49 | 0.55 | 0.49 | 0.47 |
| The worst step: Orrery, Open MPI | 645, 868 | 627, 848 | 668, 848 | 684, 884 | 679, 798 |

**The target of one half is met for the step, and is all due to even cores.** Without them Orrery is within 6% of Open MPI. With them the mean rank is kept from its core for as long as before, but no one rank bears it.

| Round 5, ms: half of the machines, 90% and the last | Orrery | With even cores off | Open MPI |
|---|---|---|---|
| The limit | 416 | 415 | 410 |
| Posted | 5, 12, 30 | 5, 14, 27 | 31, 111, 145 |
| Computed, and reads and halos done | 529, 567, 597 | 602, 677, 727 | 620, 697, 750 |
| Blocks done | 532, 570, 606 | 602, 678, 728 | 624, 712, 750 |
| Allreduce done | 613, 614, 618 | 733, 735, 742 | 761, 764, 769 |
| The mean rank: computing | 414 | 413 | 409 |
| in the library | 6 | 6 | 58 |
| kept from its core by threads, and by the host | 64, 15 | 62, 15 | 47, 24 |
| waiting for its messages, and for others | 2, 69 | 4, 176 | 4, 162 |
| A read: typical, and the slowest 1% | 5.7, 32 | 5.7, 32 | 4.8, 83 |
| A halo | 6.2, 54 | 6.2, 47 | 24, 159 |
| Why the last tenth were last, of 45 | A slower core 25, a late receive 10, other threads 8 | Other threads 43 | Other threads 38, calls 6 |

Other threads take 510 ms of a machine's cores in a step, of which Orrery's have 170. The rest is probably the tunnel's. Cores whose speed changes after they were calibrated make the floor 100 ms longer than the limit.

One run each:

| | |
|---|---|
| Reads from any rank; the step through MPI | 609 ms; 630 ms |
| The stencil's step, beside Open MPI's | 25 ms, and 30 |
| A team of 29 with three spares, beside one with none, for 60 steps | 615 ms, and 625. No machine was changed, and none had lost more than 6% of its time. |
| Three of 28 working machines are cut off | 0.68 s from the error until all had their state. The answer was right. |
| Machine 0 of an MPI job under `rerun` loses its power | The next attempt began 4.9 s after another machine's first error, and finished. |

## 500 machines of 2 cores

This is 4d15de07, which has [cheaper first contacts](first-contacts.md), with eight ranks on each machine and `--scale 0.05 --sleep-compute`. It took 255 core-hours, a third of them for the start. Each figure is one run.
The hosts were calmer than [the first time](where-the-time-goes.md): the worst machine lost a third of its time, where 21 had lost over a quarter. **So the step's fall from 1,413 ms is no gain of the code's that these runs show.**

| ms: half of the machines, 90% and the last | Fixed neighbours, 12 steps | Reads from any rank, 8 steps |
|---|---|---|
| **The step** | **992** (worst 1,225) | **1,498** (worst 2,181) |
| The first step, which opens the links | 1,305 | 2,598 |
| The limit: the compute and three hops. The busiest link's 68 MB are not counted, and take 260 ms at 2.1 Gbit/s. | 403 | 403 |
| The step with next to no traffic | 484 | |
| Left the barrier | 14, 27, 86 | 15, 32, 173 |
| Computed | 424, 443, 515 | 428, 452, 588 |
| Reads and halos done | 439, 490, 744 | 728, 878, 1,329 |
| Blocks done | 521, 681, 971 | 903, 1,105, 1,471 |
| Allreduce done | 979, 990, 1,012 | 1,478, 1,486, 1,507 |
| **The long tail** | **294** | **364** |
| The mean rank: computing, and in the library | 400, 5 | 400, 5 |
| waiting for reads, for blocks and for others | 15, 23, 233 | 295, 62, 402 |
| The mean core: interrupts, stolen, on disk | 55, 70, 0 | 119, 158, 0 |
| A machine's CPU time in Orrery's threads | 150 | 131 |
| A read: typical, and the slowest 1% | 8.0, 64 | 21, 216 |
| A halo | 20, 134 | 34, 319 |
| Why the last tenth were last | Blocks 47%, a slow machine 41%, a late receive 11% | A slow machine 43%, blocks 34%, reads 17% |

**Reads from any rank lost no machine,** and their step took 1.51 times as long, against a target of 1.5. Before, the first took 5.7 s and the second ended the job. Whether the machines of that run had been silent can no longer be told.
Through MPI the step took 1,172 ms, after a start-up of 5.5 s.

**A frozen machine** of a team of 450 cost 1.63 s from the first error until every rank had its group and its state, of which the team's own part was 0.72. By the log's time stamps the next step began after about 1.9 s, against 6.4 before and a target of 2.

### Replacing slow machines

`orrery bench tail --state-mb 8` ran on 450 machines with 50 spares. **At first it changed none, though `orrery status` named 13 in one of those runs, with 36 to 63% stolen.**
All eight processes of a spare began their trials at once, on two cores, and so each found most of its time taken. No spare ever looked sound. Every earlier test had a core for each rank. Processes that share cores now take turns, and the last run has that fix.

| In the order of running | Steps | Median step, ms | Changes |
|---|---|---|---|
| With spares that were never used | 60 | 1,108 | 0 |
| No spares | 25 | 998 | |
| With spares, of which one replaced the frozen machine | 40 | 1,100 | 0 |
| **With the fix** | 75 | **920** | 7, of 24 machines in all |
| No spares | 25 | 1,058 | |

The first change came after 12 s. Six pauses took 0.94 to 1.83 s, of which the team's own part was 0.42 to 1.13. The seventh was timed wrongly by the benchmark, for a machine that had come back.

**The targets are missed: the step is 0.83 to 0.92 of that without changes, and not two thirds, and most pauses are over 1 s.** What stands in the way:

- **There was no slow tenth to leave out.** Nine machines in ten lost under 9% of their time, and the tail was 294 ms where it had been 697. Which machines were robbed changed within seconds: the 13 that were named and the 24 that were replaced three minutes later had four in common.
- **The pauses ate most of the gain.** With them, and with the untimed checks between steps, the last run took 1.39 s for each step, and the first 1.45. The judge weighs a machine's loss, but not what a change costs, and so made three changes for one machine each. Gathering changes for some multiple of the last pause would help, and was not tried.
- **Half of the tail is blocks** between machines that lost little. The tunnel takes about 6 CPU seconds a GB, on the same two cores.

The fault job `teams/stolen-cores-that-ranks-share` stages crowded spares on one host. It holds on a quiet one. On a host full of builds it failed twice, and `orrery status` then put the robbed machine's lag down to more work.
The likely reason is that ranks which queue behind each other look robbed on every machine, once other programs run there too.

## The last run on 500 machines

These questions were written down before the machines were borrowed. Each needs the job's real size, so the cluster is again 500 machines of 2 cores.

| Question | Why one host can't answer it |
|---|---|
| Where does the step's time go in the final code, and is it quicker than 39119017's on the same machines in the same minutes? | The two earlier runs had different hosts, so they showed no gain. |
| Does a team of 440 machines, at full traffic, outlive a tenth that freeze at once? How long is the pause, and does the job end with the status 0? | Only one machine has been lost at this size. One host can't run 4,000 ranks under load. |

This is b3a0fad1, with eight ranks on each machine and `--scale 0.05 --sleep-compute`. 39119017 had a patch that makes its ranks sleep in the same way. It took 254 core-hours, of which the start took 97. No run had an error.

### The step is no quicker than 39119017's

| Median and worst of ten steps, ms, in turn | Seed 5101 | 5102 | 5103 |
|---|---|---|---|
| The final code | 1,011 and 1,844 | 1,316 and 1,722 | 1,002 and 1,518 |
| 39119017 | 1,229 and 1,602 | 956 and 1,698 | 1,025 and 1,461 |

The runs differ by more than the versions do. That is to be expected: ranks that sleep have no cores to exchange, and a job without spares has no machine to change to.

| ms: half of the machines, 90% and the last | Seed 5101 | 5102 | 5103 | Reads from any rank, 6 steps |
|---|---|---|---|---|
| **The step** | **1,011** | **1,316** | **1,002** | **2,112** (worst 4,168) |
| The limit: the compute and three hops. The busiest link's 70 MB are not counted. | 403 | 403 | 403 | 403 |
| Left the barrier | 11, 23, 89 | 10, 25, 90 | 10, 24, 75 | 12, 27, 115 |
| Computed | 420, 440, 508 | 419, 439, 511 | 417, 436, 504 | 421, 444, 519 |
| Reads and halos done | 429, 483, 865 | 453, 528, 823 | 432, 487, 717 | 758, 938, 1,515 |
| Blocks done | 511, 666, 981 | 572, 738, 1,261 | 526, 695, 972 | 926, 1,164, 2,075 |
| Allreduce done | 989, 995, 1,028 | 1,267, 1,271, 1,317 | 980, 985, 1,009 | 2,092, 2,098, 2,124 |
| **The long tail** | **327** | **513** | **275** | **790** |
| The mean rank: computing, and in the library | 400, 5 | 400, 5 | 400, 5 | 400, 5 |
| waiting for reads, for blocks and for others | 15, 21, 239 | 26, 31, 258 | 13, 24, 241 | 293, 62, 433 |
| The mean core: interrupts, stolen, on disk | 54, 65, 0 | 75, 75, 0 | 62, 68, 0 | 158, 181, 0 |
| A machine's CPU time in Orrery's threads | 151 | 138 | 141 | 127 |
| A read: typical, and the slowest 1% | 7.7, 64 | 8.7, 70 | 8.0, 61 | 20, 216 |
| A halo | 20, 134 | 21, 146 | 19, 128 | 32, 305 |
| Why the last tenth were last: a slow machine, blocks, a late receive | 47%, 45%, 7% | 48%, 43%, 7% | 49%, 40%, 10% | 69%, 24%, 2% |

With next to no traffic the step took 484 ms. Through MPI it took 1,546, after a start-up of 7.6 s.
Reads from any rank again lost no machine, but their step took 2.1 times as long, against a target of 1.5. The median machine was as in the earlier run, and the tail twice as long.

**What stands in the way is the blocks' tail.** The last rank waits 510 to 690 ms longer for blocks than the median one, and in each run the worst machine had about 0.7 of its two cores stolen, which also carry the tunnel.
A block has one sender and one receiver, so no runtime can route it round either. Only replacing the machine helps.

### A tenth of the machines freeze at once

`orrery bench tail --state-mb 8` ran 50 steps on 440 machines with 60 spares. After 50 s, all the job's processes on 50 machines were stopped at the same instant by their clocks, and killed 30 s later. Their kernels went on answering.

| | Every tenth machine | 50 drawn at random |
|---|---|---|
| Working machines among them | 44 | 46 |
| The survivors' agents gave one up after: the first, the median and the last, s | 3.38, 4.18, 4.31 | 3.38, 3.72, 4.28 |
| Live machines given up | 0 | 0 |
| From the fault to the next generation, s | 5.3 | 5.0 |
| The longest that a rank took from its error until all had their state, s | 1.91 | 1.60 |
| Survivors that ended with the status 0 | 450 of 450 | 450 of 450 |
| Other changes, of slow machines | 4, of 15 machines | 1, of 8 |
| Their pauses, s | 1.01 to 1.97 | 1.04 |
| Median step, ms | 1,070 | 902 |

Every restored state and every byte was checked. The times of the losses are those of the agents' log lines, of which there is one for each link. The ranks' own errors were not recorded.
With three copies in sets of three machines, about one random tenth in seven takes a whole set, by arithmetic. Then only a checkpoint on disk helps. `rerun` was not tried at this size.

Gathering the changes of slow machines for some multiple of the last pause was considered again, and not built. By the judge's own rule a machine costs a quarter of the job's time, which repays a pause of 1.5 s within 6 s. The trouble is that another machine is slow by then.
