# The last independent check

[The check](../tests/promises/README.md) ran on the source of a9af1e5e for 19 minutes, on 16 cores of a 32-core EPYC virtual machine. Builds and tests ran on the other cores, at least at first. No seed had been used before, and none was run again.

**In 119 runs, 4,583 faults gave no wrong answer, no lost data and no crash.** Three runs failed, with a false error, a late send, and a feature that wasn't reached. One [breach of order](#a-hole-during-a-leave) was seen shortly before on the same source. Its fix, 36f1003b, came after the build that was checked, so these runs have not tried it.

The records have 21.8 million operations. Among them, those of busy threads stand for 635 million messages and 27 million reads. Violations of 176 kinds were planted in the records, and none was missed.

## The runs

| Seeds, from 14,000,000 | Options of `sweep.py` | Cores for a job | Faults |
|---|---|---:|---:|
| 0 | `run.py --machines 3 --ranks-per-machine 1 --pin spare --largest 32 --bursts` | 6 | 32 |
| 1000 to 1005 | `--features slow-machines` | 4 | 9 |
| 2000 to 2002 | `--features mpi-threads mpi-threads suspension` | 2 | 15 |
| 3001 to 3011 | The usual runs. 3009 is the launchers' check, whose 45 jobs held and aren't counted. | 3 | 237 |
| 4000 to 4011 | `--features barrage` | 3 | 974 |
| 5000 to 5013 | `--features threads` | 2 | 654 |
| 6000 to 6013 | `--features engines moved-ranks` | 2 | 350 |
| 7000 to 7012 | `--features cards cards cards barrage` | 2 | 551 |
| 8000 to 8012 | `--features disk` | 1, shared | 150 |
| 9000 to 9011 | `--features rerun` | 1, shared | 92 |
| 10000 to 10014 | `--features threads --kinds barrage --several 0` | 2 | 1,118 |
| 11000 to 11005 | `--features barrage`, with `endpoints` on four machines of one rank | shared | 401 |

The reports give 407 faults more, since they count a rank that is killed in its leave twice. By workload, `threads` had 2,100 faults, `endpoints` 1,115, `ranks` 1,026, `team` 235, `rerun` 92 and `mpi` 15.

| Kind of fault | Count |
|---|---:|
| Ranks killed, or exiting | 1,064 |
| Leaves, of which 407 with a kill | 1,141 |
| Agents killed | 377 |
| Machines killed or powered off | 71 |
| Ranks, agents and machines stopped, or stuttering, and one long computation | 697 |
| Cuts of every shape, flaps, loss and packets held back | 616 |
| Resets | 390 |
| Damaged packets | 37 |
| One card cut, either way, or down | 65 |
| A whole job killed, ended or powered off, with sound files | 60 |
| The same, with a file torn (12), damaged (16), missing (14) or old (13) | 55 |
| Slow machines | 6 |
| Suspensions | 4 |

Most are the quick faults of barrages, of which many meet a process that is still recovering from the last.

| Feature | Faults in its runs | What shows that it was used |
|---|---:|---|
| Ranks that change cores | 110 | 6,345 changes of a rank's core. A trial with `ORRERY_EVEN_OUT=off` had none. |
| Slow machines | 9 | Five were replaced, and three were lost amid their change. |
| Several engines | 1,082 | Their ports |
| Threads with a context each | 2,111 | Their further rings |
| Reads that the owner answers | 2,100 | 280,879 succeeded while the owner's agent was stopped. |
| Reruns | 92 | 45 attempts in 12 jobs |
| Checkpoints on disk | 150 | 130 jobs resumed. |
| Several cards | 311 | 5.6 GB on further cards, and 11,406 packets lost on failed ones |

## Violations

| Promise | Count | |
|---|---:|---|
| 1. Delivery | 0 | |
| 2. Order | 0 | |
| 3. Buffers and reads | 0 | |
| 4. Failure | 3 | All are of one split, in 14004000: [it got a context that predecessors had broken](bugs/collectives/duplicate-gives-a-context-that-predecessors-broke.md). The slowest error that `ranks` and `threads` timed took 4.2 s. |
| 5. Progress | 1 | 14005004, below |
| A feature not reached | 1 | In 14006001 no rank changed cores. That run is `ranks`, whose ranks have many threads, on two cores. The other six runs with stolen time had changes. |

**Promise 5 was judged in full only for the seed 14000000,** which had a core for each rank and agent. None of its 159,752 transfers was late, and none needed the excuse of a stall. The other runs shared their cores, and counted 718 transfers apart that were late by under a second.

**A send between two engines took 1.15 s.** In 14005004, 33 B between two ranks of one machine waited that long with their receive posted, while that machine's packets to the others were being damaged. A trial on 8d8d32e1 had two of 1.06 s, also between engines, beside two leaves elsewhere.
Those jobs had 18 and 36 busy threads on two cores, so [waits for cores](bugs/progress/transfers-are-late-at-full-load.md) may explain it. But no run with one engine showed it. It has not been traced, and has no case of its own.

## What the trials before it found

- **A crash, and messages out of order and lost,** between two engines of a machine with busy threads. Ranks wrote to a ring that was no longer mapped. 8d8d32e1 mended that, and neither has shown since.
- **Ranks seem to change cores only within their engine.** With two engines of one rank each, none moved in two runs, and with two ranks each they did. The sweep has no such run any more.

### A hole during a leave

It was seen once, by `run.py --seed 401 --seconds 50 --workload threads --pin full --several .8 --unexpected 262144 --crowded` on two cores.

One thread's `leave` waited for 2 s behind a cut. From 0.2 s on, another thread's sends to its neighbour failed with `closed`, 824 of them. Then 29 more of that context succeeded, and the neighbour's wildcards received them with no error or event. All later ones failed again.
So a receive skipped messages, which promise 2 forbids. The sender had an error for each, so a program that stops sending at `closed` is not hurt. Over 50 small jobs that only sent did not show it.
[Its page](bugs/leaving/send-succeeds-after-closed-during-a-leave.md) has the cause, which needs reads too, and the fix.

### The check's own mistakes

All were in the new workload `threads`, and were mended before the last run. No rule of an older workload was changed, but that a team's confirmed step in memory doesn't bind a later job.

- It acknowledged each event before it took the next, numbered buffer-only sends that a leave had refused, and ended a drain while a backlog was still arriving.
- Its rules took a send for late while it waited for its receive, and took the start of a post for its whole time, though another thread acknowledges.
- They demanded errors of receives between idle ranks, on a path that loses only large packets. Those are now counted apart, and the last run had none. Sends and reads are still judged there.

A second reader found these as strict as before, but for three:

- **The excuse for large packets is too wide.** It covers every receive on such a path, and not only those of idle pairs. The last run never used it.
- **Acknowledging each event before taking the next is legal,** so that workload should come back, or its failure be explained.
- **The run with engines of one rank was right** by the manual of the time, which now has that limit.

## The fault plans

The jobs of `make faults` ran on 2b610252, in two parts on 16 and 18 cores, while builds and benchmarks used the other cores. So the host was not quiet. Time ran out before `full/bulk-unchecked`, `collectives/collectives-67x2`, `strained/collectives-9x2`, `wide/wide`.

The other 127 jobs had 996 faults and no violation. But 1,334 transfers in 18 jobs were late, 962 of them in `overload`, which is [an open bug](bugs/progress/transfers-are-late-at-full-load.md).
The worst took 4.5 times its bound, on an emulated card. Whether the load explains the rest was not shown.

## Not covered

- **The stand-in's loss amid a change of machines.** None of the six seeds drew it. One earlier trial held, in which it was cut off.
- MPI had only three runs, and each rerun or slow machine takes so long that those had few faults. Only one fault lasted long enough to demand a finished rerun before it healed.
- Teams, reruns and MPI with several cards, the cards' rates, and the half second that a failed one may cost.
- A power cut is a copy of a loop device that has ext4 on it. No network file system, full disk or second job in the folder was tried, nor a folder with no sound checkpoint.
- Slow links of a team, pinned threads, NUMA nodes, `--error-deadline`, `--hosts`, verbs, slow memory, sanitizers, real machines, and what [the README](../tests/promises/README.md#how-it-judges) lists.
- The triggers for moved ranks and slow machines were taken from their pages in this journal. All else is from the brief, the documents and the public headers.
