# The final figures, and what stands in the way

[The page of results](../docs/results.md) has the tables of b3a0fad1, beside 39119017 and Open MPI. This page holds them against the aims. Two small fixes came later: a leaver's sends, and [a testing thread's yield](#galaxy-codes).
On another quiet machine, in three alternating runs, the full step took 519 to 535 ms without those and 508 to 530 with them, and the short one 16.4 to 16.8 and 15.7 to 16.5.

## The step

| Aim | Measured | What stands in the way |
|---|---|---|
| Half of the best peer's added time | **Met:** 93 ms against 198 | |
| The full step adds 50 ms, with a ratio of 1.15 at p99 | 93 ms, and 1.42 over 300 steps | The table below: a machine's other threads take 583 ms of CPU in a step, which is 73 ms of each rank's core. Nothing waits, and there is no tail. [The bytes' own way](what-is-left-of-the-step.md) over TCP is 38 ms, and a bare prototype added 60. |
| The full step is no slower | **Missed by 1%:** 506 against 500, and 506 against 499 at 2 x 16 | The CPU time beside the compute rose from 0.72 to 0.78 s. Which change cost that was not found. |
| The short step | **6% slower:** 15.1 against 14.2 | The same. It was 14.7 against 14.4 before owners answered reads and threads had stripes. |
| The heavy step adds 500 ms | 772, from 1,654. Open MPI adds 3,089. | One engine is full. [Two add 457 to 526](engines-by-default.md), but slow the ordinary step, so 16 ranks keep one. |
| On 500 machines | [No quicker than before](the-tail-on-real-machines.md#the-step-is-no-quicker-than-39119017s) | The last machines' blocks |

| The full step at 3 x 8, one run of ten steps, ms | Half of the machines | 90% and the last |
|---|---|---|
| The limit: the compute and one hop. The busiest link's 725 MB are not counted. | 407 | |
| Posted | 6.4 | 7.4 |
| Computed, and reads done | 503 | 507 |
| Halos and blocks done | 504 | 507 |
| Allreduce done | 507 | 507 |

The mean rank computed for 407 ms, was in calls for 15, was kept from its core by other threads for 73, waited 1.5 for its own messages and 13 for others, and never for a disk. A read took 0.65 ms, and the slowest 1% took 8.7. A halo took 22 and 52.
The last rank had lost its core to other threads in five steps, spent longer in calls in three, and had a slower core in two.

## Waiting ranks

| Aim | Measured | What stands in the way |
|---|---|---|
| The sweep at 0.8, and no case over twice | 1.30 to 1.61, from 1.59 to 1.76. 309 of 1,296 cases are over twice, from 460. | [A cause for each kind of row](the-sweep-from-its-worst-rows.md#what-stands-in-the-way). The project's sweep has other cases than the one that first gave 1.48. |
| Four threads that share a communicator, or don't, at 1.0 | 1.13 over 16 cases, from 2.69. The worst is 1.9. | Long messages and those between machines take the common lock. |
| Threads in separate contexts at 0.7 of as many ranks | **Met for four pairs:** 0.77 by the medians, from 0.12. [Sixteen pairs](shards-for-threads.md) reach 0.4 to 0.5 with `send`. | Not traced |
| OpenFOAM | 1.15 and 1.29 of Open MPI's time. 39119017 takes 1.09 and 1.19 there, though an older build took 0.94 to 0.97 on another host. | Not traced |

### Galaxy codes

These ran on eight cores of a busy host, with the same answers: whole seconds, as the median and range of three alternating runs. The build was 2b610252. SWIFT's repartitioning was off, since that crashes in METIS on the galaxy, under Open MPI too.

| On two machines of four cores | Over Orrery | 39119017 | Open MPI | Ratio |
|---|---|---|---|---|
| SWIFT, a blast of 48³, a rank of four threads on each | 4.32 (3.72 to 4.42) | 4.39 (4.33 to 4.58) | 4.40 (4.40 to 4.52) | 0.98 |
| The same with four ranks on each | 6.83 (6.76 to 7.12) | 6.11 (5.66 to 6.29) | 5.46 (5.10 to 5.82) | 1.25 |
| SWIFT, a galaxy of 100,000 particles, four threads | 4.64 (4.32 to 4.64) | 4.86 (3.85 to 4.99) | 4.64 (4.63 to 4.81) | 1.00 |
| GADGET-4, 48³, four ranks on each | 15.3 (14.9 to 30.9) | 14.2 (12.2 to 17.2) | 15.4 (12.6 to 18.9) | 0.99 |

**The aim of under 1.0 in each layout is missed, and their time in MPI was not measured.** The second row had become slower than before. There a rank's two threads share a core, and its steps took whole time slices.
A thread that only tested kept its core whenever the agent had nothing to do, so the other one could not hand out tasks.

| That row, six alternating runs | Mean, s |
|---|---|
| As it was | 6.46 |
| **An idle tester yields** (kept) | 5.62 |
| 39119017 | 5.63 |

Two runs each of two other rules gained nothing: a yield every 100 us whatever the thread does, and loans by threads that overlap. A trace of one core's switches, on a shorter run, did not show the loss at all, so the cause is likely and not proven.

## Dense machines

These are single runs of the cases that first showed each cost, on eight cores. Their ranks have no cores of their own, so each agent has one engine.

| Aim | At first | Now | What stands in the way |
|---|---|---|---|
| 200 ms for the busiest engine at 128 ranks, and 1,300 for all | 2,143 | 2,328 with one engine; 473 and 869 for 32 and 64 ranks | [More engines](several-engines.md#the-figures) divide it, but the total rises, as batches thin out. |
| A team's recovery at 4 x 192 in 1 s | 9.9 s | 4.7, 5.1 and 5.7 s; 0.9 and 3.4 for 64 and 128 ranks | Each agent is busy for 2.6 to 3 s of that. Each slot still introduces all others to it. |
| A team of 128 x 8 forms in 5 s | Never | **Met:** 2.0 s | |
| From the error to the next step in 2 s, on 500 machines | 6.4 s | [1.6 and 1.9 s](the-tail-on-real-machines.md#a-tenth-of-the-machines-freeze-at-once) until all have their state, after the loss of 50 | |
| 0.3 MB for an `MPI_Comm_dup` at 8 x 128 | 6.6 MB | **Met:** under 0.1 | |
| 3 MB for `MPI_Win_create` and `lock_all` at 512 ranks | 111 MB | 2.2 and 38.8 MB | The same job [needed 0.6 MB on 32 cores](lock-all-in-batches.md). The rest may be the heartbeats and retries of 64 agents on eight, which was not traced. |
| A finished job exits with 0 | 750 machines gave 1 | 500 machines gave 0. With 750, live machines were lost, and the job ended with 137. | [Agents that are starved](slow-agents-and-dead-paths.md) for over 3 s look dead. |

## The structure

The bypass and its brokers have folders of their own, and no two cases have the same file. `Sender`, `Puller` and `Session` were not split by their state, beyond the stripes: each further class costs lines, and `src` had none left.
It has grown by about 15,500 lines. [The last 1,000 that were saved](shortening-the-source.md) were nearly all the frames of small files, and not logic.
