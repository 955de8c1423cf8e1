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

What is left is mostly the tunnel's own CPU time, and cores whose speed changes after they were calibrated. Those make the floor 100 ms longer than the limit.

One run each:

| | |
|---|---|
| Reads from any rank; the step through MPI | 609 ms; 630 ms |
| The stencil's step, beside Open MPI's | 25 ms, and 30 |
| A team of 29 with three spares, beside one with none, for 60 steps | 615 ms, and 625. No machine was changed, and none had lost more than 6% of its time. |
| Three of 28 working machines are cut off | 0.68 s from the error until all had their state. The answer was right. |
| Machine 0 of an MPI job under `rerun` loses its power | The next attempt began 4.9 s after another machine's first error, and finished. |
