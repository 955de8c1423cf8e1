# Evening out the cores

**Decision.** A rank that falls behind because its core is being taken changes cores with one that is ahead. A thread of the agent decides that from the kernel's accounts. It won on real machines, and the caches of a stencil showed it by 1% on a quiet host, which is far less than it saved. It is the default.

## The problem

On 32 real machines, the ranks on the two cores that take the card's interrupts lost 104 and 63 ms a step, and the others 25 to 36 ([where-the-time-goes.md](where-the-time-goes.md)). The step waits for the last.
The agent already spread its own work evenly, but knew nothing of anybody else's. A trial inside the benchmark had shown that changing cores helps, and that neither `--bind machine` nor a blind rotation does as well.
It knew when each rank computed, and had each read its own clock. The agent knows neither.

## The design

| Question | Answer | What else was considered (argued, not measured) |
|---|---|---|
| What has a rank lost? | Wall time less its thread's CPU time, if the thread never slept, and else only its time in the run queue. The agent's own use of the core is taken off, and so are the rank's other threads. | The run queue alone misses stolen time. With the agent's work left in, two balancers would chase each other on a calm machine. |
| When is it looked at? | Every 32 ms, and every 8 ms while the cores differ, just after a tick, since another process's CPU time is only as fresh as that. A rank that waits much costs a calm machine no system call. | A look by the control thread. But a move returns only when the rank has left its core, which a hypervisor may be holding. |
| When does it move? | Its core loses 6% more than another's, over 250 ms, and it is 3 to 16 ms behind that one's rank. The margin is a 64th of the time since it last waited, so long steps have few moves. | The trial's average over 30 ms takes any single stall for a bad core. |
| And ranks that wait? | They count as ahead, so the bad core ends up with a rank that has time to spare. Among ranks in lockstep a move can't help unless it finds such a rank, so the margin is 64 ms. | |
| How is a pinned thread known? | By cores that differ from the rank's, and by wrappers round the C library's three functions, since a pin to the rank's own core changes no mask. | |
| What if a party dies? | All go home whenever a process comes or goes, since the launcher starts a successor there. A rank whose agent dies goes home by itself, from what the agent wrote before the move. | Ranks that move themselves could not hit a reused id even in theory. But the two halves of a swap would then be milliseconds apart. |

Couriers need no move, as each already goes to the core of the thread that needs it. Loans are by core, and a rank names its core anew for each.

## On one host

A quiet virtual machine of 32 EPYC cores, with three alternating runs of each. A real-time thread took a quarter of one core of each machine, in slices whose lengths were drawn exponentially. Figures are each run's median step in ms.

| Larkspur | On | Off | Swaps in a run of ten steps |
|---|---|---|---|
| 2 x 8, `--scale 0.25`, calm | 430, 432, 433 | 430, 431, 430 | none at all |
| with slices of 0.2 ms | 449, 451, 447 | 590, 594, 589 | 492 to 500 |
| of 1 ms | 452, 448, 448 | 572, 580, 572 | 428 to 450 |
| of 2 ms | 452, 450, 449 | 570, 572, 573 | 400 to 402 |
| Full, 3 x 8, calm | 491, 497, 482 | 491, 497, 485 | none at all |
| Short, 3 x 8, calm | 14.2, 14.3, 14.0 | 14.2, 14.2, 14.2 | none at all |

The aim was at most 25 ms over the calm step. It is 16 to 22, against 140 to 163, and a perfect spread would leave 14.

**Caches.** The stencil is an MPI program of Jacobi sweeps, with a halo and a sum after each step. All ran at 1 x 8 with slices of 1 ms. A cold cache would show in the sweeps' CPU time.

| Each rank's grid | Step, on | Step, off | CPU time, on | CPU time, off |
|---|---|---|---|---|
| 700 KB, in its core's cache | 213, 212, 217 | 265, 271, 267 | 201, 199, 202 | 200, 199, 200 |
| 3 MB, in the shared cache | 154, 166, 158 | 192, 193, 192 | 144, 146, 145 | 145, 143, 143 |
| 64 MB | 161, 155, 144 | 166, 157, 177 | 139, 134, 125 | 129, 130, 138 |
| 700 KB, in lockstep | 0.87, 0.79, 0.77 | 0.77, 1.15, 0.77 | 0.71, 0.68, 0.67 | 0.67, 0.73, 0.67 |
| `galaxy 100000 10`, the whole run | 1,960, 1,955, 1,954 | 2,256, 2,210, 2,207 | | |
| The same, calm, with no swap | 1,904, 1,857, 1,804 | 1,866, 1,849, 1,904 | | |

No host with several NUMA nodes was at hand, nor one that shows its cores' last caches as separate.

## On real machines

The questions were written down before any machine was borrowed.

| Question | Why one host can't answer it | Smallest cluster |
|---|---|---|
| Does evening shorten the whole step, and the median machine's compute, where cores lose time to a real card and a real host? Do the moves provoke the host? | A thief on one host is steady, stays on one core, and never holds a core against the guest's kernel. | 32 machines of 8 cores, as in the trial that left this open. With few machines the step has no tail. |
| Does Orrery then add at most half as much to the step without traffic as Open MPI does? | Loopback has no interrupts and no delay. | The same |

    orrery-bench larkspur --in-job --scale 0.05 --own-work-rate --phases     # under orrery run, 32 x 8

They were virtual machines on shared hosts, joined by a tunnel that runs on their own cores, so speeds vary by the minute. It took 86 core-hours. The first round had 25 steps and the next four 16, in alternating order.
Open MPI had its own transports and `MPI_Testsome`. The floor is Orrery with next to no traffic and no evening. Five rounds left the whole step in doubt, so six pairs of 12 steps followed. No run had an error.

| ms | Five rounds | Six more pairs |
|---|---|---|
| **The whole step:** on | 702, 681, 997, 865, 649 | 916, 913, 774, 771, 1,521, 1,466 |
| off | 1,239, 765, 1,134, 747, 1,138 | 1,090, 941, 867, 694, 1,342, 1,511 |
| Open MPI | 983, 776, 855, 744, 782 | |
| floor | 729, 629, 606, 600, 896 | |
| **The median machine's compute:** on | 510, 518, 516, 529, 502 | 514, 524, 518, 512, 542, 544 |
| off | 576, 575, 581, 569, 568 | 583, 582, 580, 566, 590, 593 |
| Open MPI | 586, 594, 592, 581, 593 | |
| floor | 453, 441, 452, 450, 451 | |
| **Stolen from the mean core:** on | 44, 32, 65, 59, 29 | 53, 59, 41, 44, 144, 157 |
| off | 75, 35, 75, 29, 45 | 78, 58, 40, 53, 130, 109 |

- **The median machine gained in all 11 pairs,** by 40 to 69 ms. **The whole step gained in 8,** and the ratios' geometric mean is 0.88 with a standard error of 7%. So that gain is likely, but its size is not known.
- The hosts stole about as much with moves as without.
- The stencil of 3 MB took 870, 396 and 471 ms with evening, and 873, 513 and 618 without. Its CPU time was 140, 130 and 128, against 134, 127 and 127.
- **The aim against Open MPI is met for the median machine, narrowly, and not shown for the whole step.** The median machine adds 57, 77, 64, 79 and 51 ms to the floor, which is 0.43, 0.50, 0.46, 0.60 and 0.36 of what Open MPI's adds.
  For the whole step the medians give 0.48, but single rounds range from below zero to 1.8, and in the last the floor was slower than both.

Each phase gives when half of the machines, 90% and the last had finished. All figures are medians over the five rounds.

| ms | On | Off | Open MPI | Floor |
|---|---|---|---|---|
| The step | 708 | 1,146 | 786 | 636 |
| The limit | 420 | 427 | 414 | 412 |
| Left the barrier | 6, 19, 38 | 6, 18, 51 | 3, 13, 23 | 4, 14, 29 |
| Posted | 7, 21, 43 | 6, 20, 52 | 36, 88, 157 | 4, 14, 29 |
| Computed | 516, 580, 695 | 576, 646, 1,056 | 592, 663, 754 | 451, 522, 623 |
| Reads and halos done | 518, 581, 695 | 576, 646, 1,056 | 592, 663, 774 | 451, 522, 624 |
| Blocks done | 522, 595, 695 | 581, 691, 1,107 | 597, 664, 774 | 451, 522, 624 |
| Allreduce done | 700, 704, 708 | 1,117, 1,132, 1,146 | 779, 782, 786 | 631, 634, 636 |
| The long tail | 84 | 183 | 90 | 88 |
| The mean rank: computing | 419 | 424 | 413 | 409 |
| in the library | 4 | 4 | 49 | 2 |
| queued for its core, and stolen | 56, 17 | 53, 19 | 40, 21 | 5, 8 |
| waiting for its transfers, and for others | 9, 176 | 11, 306 | 3, 145 | 0, 95 |
| Orrery's other threads, on a machine | 159 | 138 | | 14 |
| A read: median and p99 | 5.4, 61 | 5.2, 70 | 5.2, 76 | 7.4, 56 |
| A halo: median and p99 | 7.4, 95 | 6.7, 91 | 16, 140 | |
| The last ones, by reason: queued | 9 | 94 | 87 | 0 |
| stolen time, or a slow machine | 122 | 138 | 76 | 165 |
| a slower compute | 107 | 28 | 33 | 102 |
| anything else | 29 | 7 | 71 | 0 |

## What stands in the way

With evening, a last rank is seldom one that was queued. It is on a machine that its host starves as a whole, or on a core that runs slowly while the guest's clocks see nothing. Only a change of machines helps with the first.
The second is invisible to wall and CPU time, and so are interrupts where the kernel charges them to the thread that they interrupt.
The median machine's 65 ms over the floor are now the mean of what the agent and the tunnel take, so they fall only if those do less. Orrery's threads used 20 ms more with evening, or 2.5 for each rank. Why was not looked into.

## Under faults

On an overloaded host, the jobs `lent-cores` and `bulk-spare-cores` once had 260 of 165,328 transfers late with evening, and no run without it beside them. So they were compared on a quiet virtual machine of 32 cores, with `fetching-ahead`, in three alternating rounds of 45 faults. There was no violation.

| The worst transfer over its bound | On | Off |
|---|---|---|
| `lent-cores` and `fetching-ahead` | 0.65, 0.73, 0.85 | 0.80, 0.95, 0.85 |
| `bulk-spare-cores` | **1.53**, 0.49, 0.60 | 0.74, 0.61, 0.53 |

**One transfer of 1.24 million was late with evening,** at 115 ms against 75, and none of 1.26 million without. Its record was not kept, so it is not traced, and whether any rank was moved in that run is not known.
One against none doesn't tell the two apart, and unchanged code has had such single late blocks too. The block of 146 ms that `fetching-ahead` once had did not come again in these six runs.

## Wrong guesses

- The first policy bounded each rank's delay by that of the worst rank of the whole machine. A rank that was alone on a bad core in its NUMA node then made all others look alike, and stopped their moves. A unit test found it.
- Masks alone seemed enough to spare a pinned thread. But the way that the manual suggests, by `ORRERY_RANK_CORES`, asks for just the mask that the thread has.
