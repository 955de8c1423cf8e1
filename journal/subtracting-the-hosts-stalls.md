# Subtracting the host's stalls

## The problem

`make check-faults` refused deff5fe8 for three late transfers in `short/processes`, the worst at 1.16 of its bound. The end of the log said no more, so nobody could tell whether the code or the host was to blame.

**The code was not later.** The plan `short` ran six times on each commit, alternately, on eight cores of a quiet 32-core machine. These are the ratios of a transfer's time to its bound, as ranges over the runs.

| Job | 39119017: 99.9% | Worst | deff5fe8: 99.9% | Worst |
|---|---|---|---|---|
| `processes` | 0.018 to 0.021 | 0.07 to 0.11 | 0.018 to 0.024 | 0.06 to 0.14 |
| `network` | 0.015 to 0.021 | 0.05 to 0.10 | 0.015 to 0.026 | 0.07 to 0.17 |
| `outages` | 0.011 to 0.016 | 0.05 to 0.15 | 0.013 to 0.023 | 0.06 to 0.12 |
| `lost-leaver` | 0.021 to 0.084 | 0.03 to 0.12 | 0.022 to 0.060 | 0.05 to 0.12 |

The hypervisor took more from the runs of deff5fe8: 17 s against 5. The refused run's records are gone, so its own cause is not proven. But 39119017 fails in just that way when the host takes several cores in turn.
A transfer passes through threads of two ranks and two agents, and may wait for each of their cores. The checker subtracted only the worst single core's stalls.

## The options

| What is subtracted | |
|---|---|
| The worst single core's stalls, as before | Blames Orrery when cores stall in turn. |
| Any time in which some core was stalled | Not built. On 32 cores it would excuse nearly anything, and it would hide the planted transfer below. |
| Nothing, but a job with many stalls is run again | Not built. A second run that counts would be a way to pass by chance. |
| The stalls of every core that one of the four processes used | Not built. Unbound threads visit all cores, so it comes to the second row. |
| The holds alone: a thread of those four was running or ready on the stalled core | Misses a stall that delays a timer or the kernel's own work, which the contract allows to subtract. |
| **The greater of the holds and the first row** | Chosen. |

The probe reads `sched_switch`, `sched_waking` and `sched_migrate_task` through `perf_event_open`. Whatever it has not seen is no hold: lost events, a move that it missed, or a process that ended before its name was read.
The real-time sleeper is unchanged, and every hold lies within one of its stalls.

## What it catches

An agent was stopped for a while without a line in the fault log. Each cell is the number of runs, out of six, that were reported late. The bound is about 50 ms.

| Stopped for | Quiet cores | Four cores stalled in turn, so that one always is | Subtracted there from the worst |
|---|---|---|---|
| 70 ms | 5 | 1 | 19 ms |
| 150 ms | 6 | 6 | 36 to 39 ms |
| 300 ms | 6 | 6 | 69 to 75 ms |

What was subtracted is a quarter of the time, which is one core's share and what the old rule took too. [A case](bugs/progress/planted-late-transfer-is-caught.md) keeps the last row.

On a host whose hypervisor took 45% of four cores' time, with a real-time thief besides for 15 s, one record of `short/processes` had 729 late transfers by the old rule and 25 by the new.

## What is left

- **Such a host still fails the check.** The sleeper can't see the first 2 ms of a stall, nor one that ends within 1 ms of its timer, and work piles up behind a stall. The evidence now shows that at a glance.
- A hold of any thread of the four processes counts, though the transfer may have needed another. So a host that stalls much can hide a longer delay of Orrery's own than before. `saved_by_holds` says how many transfers that could be.
- A thief that the guest's scheduler can see is a poor model of a hypervisor, since threads are moved out of its way. With one alone, neither rule found a late transfer in twelve runs.

## A stop is not instant

The injector took a process for stopped when `kill` returned. Its other threads run on until the one that got the signal has had a core, and a read that they served then was reported as `false-success`.
It now watches `/proc` until no thread can run, and logs that as `onset`. On the host above that took up to 30 ms. Adding it to `margin` would have loosened the fault's end and the deadlines too.
