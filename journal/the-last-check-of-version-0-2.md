# The last check of version 0.2

The aim was 3,000 faults of [the independent check](../tests/promises/README.md), `make faults`, a million seeds of the simulation and the fuzzers, all on 09313439. **None of the four was reached.**
They ran side by side for 22 minutes on 24 cores, beside a CI run, and were then stopped to free the host. The load average was 400 to 600, and the hypervisor took 15 to 40% of the cores.
So **promise 5 is not judged.** Running them together was a mistake: they starved each other, and the low priority of the simulation and the fuzzers' build left those almost nothing.

| On 09313439 | What ran | Outcome |
|---|---|---|
| The independent check | 55 runs, 2,970 faults, 27,815,629 operations | Six runs failed. The slowest timed error took 3.77 s. All plants were found, of 149 kinds. |
| `make faults` | 92 of its 112 jobs to their end, with all 35 of `teams`: 755 faults, 21,242,951 operations | **It failed:** 737 violations in 15 jobs, and 115,971 late transfers. |
| The simulation | 104,000 seeds from 11,000,000, with 14 sets of options: 754,490 faults | One seed failed, and 482 of the 2,000 with `--holdups` only by their open bugs. |
| The fuzzers | Nothing, as their build did not finish | On 9e68fbbf, each of the ten had run for 180 s with no finding. |

None of them showed a wrong byte, a touched buffer, or a lost, repeated or reordered message.

## The independent check

The seeds 9500000 to 9500045 came from a sweep with `--seconds 90 --largest 8 --crowded`. That was too slow, so nine more runs, from 9501000, 9501010 and 9501020, had only `--kinds barrage`. They gave 1,501 of the faults.
The runs saw 735,000 messages in rings, 1.9 million packets on direct connections, 548 s of polling on lent cores, 33,551 damaged packets and 1.3 million strided operations.

| Seeds | Report | What the record shows |
|---|---|---|
| 9500007, 9500034, 9500037, 9500040 | 717 transfers *late by over a second* | 714 are in the two jobs with 72 endpoints on three shared cores. Starvation is likely, but these runs have no control. |
| 9501001 | Three times *error without cause* | Wildcards got `peer_returned` for a leaver's successor that had not been acknowledged for 5 s. api.md requires that after 3 s, and the rule lacks it. Why the rank read the event only after 4 s is not known. |
| 9501011 | *A successor came with no loss or leave before it* | While a rank was stopped, its agent was replaced, and its neighbour attached again and left. The rank was then told of a successor after a leave, which is true. The rule didn't know the leaver's last incarnation. api.md would owe a `lost` only if the successor came before the rank had acknowledged its own loss, and its birth is recorded 74 ms after that. |

The last two are taken for mistakes of the rules, which [have been corrected](the-independent-checks-excuses.md).

## `make faults`

The seven jobs that want the host alone ran beside the others. Jobs that were interrupted are not counted above. Two of those had 857 more stalls.

| Jobs | Violation | What the record shows |
|---|---|---|
| Twelve | 719 of `stall` | As a control, `collectives-7x4` ran again in the same crowd at nice -15, and had none instead of 189. It still had 4,777 late transfers. The other eleven have no control. `transfers-are-late-at-full-load` is the open case. |
| `full/zombies` | 10 of `false-success` | The injector notes a waking after it has sent the signal. Its log has the machine surely paused for 2.57 s, but the ranks' own records have a gap of 2.53 s. |
| `strained/zombies` | 4 of `false-success` | In the first, the receiver still recorded a call of its own after the send was posted, so the stop had not yet reached it. |
| `full/ending-8` | 4 of `deadline` | The log gives a kill 0.23 s. The first receive was posted in that time, but under the new agent and for a live peer that had resumed. |

So those three point to a starved injector, whose times are then wrong. It should widen `margin` by what it has lost, and doesn't yet.
Three jobs had no such violation, but a `slowest_error_s` of over 5: `collectives-19x2` 5.02, `forsaken` 5.16 and `lost-leaver-3` 6.67. The last counts from a cut of 2 s that the log stretched to 3.2 s, and is 3.3 s after the kill that followed.

Those six jobs then ran once more, unchanged, beside a CI run, at a load of 20 to 85. That is a control, and doesn't take back the first run.

| Job | Violations | Slowest error, s | Late transfers |
|---|---|---|---|
| `full/zombies` | 0 | 3.51 | 47 |
| `strained/zombies` | 0 | 3.50 | 212 |
| `full/ending-8` | 0 | 0.04 | 0 |
| `collectives-19x2` | 0 | 3.99 | 38 |
| `lost-leaver-3` | 0 | 3.06 | 0 |
| `full/forsaken` | one `hole` | 4.76 | 208 |

The hole was the checker's mistake. A rank had a message to itself waiting, was told of its own stop, and called `give_up` on itself, which drops such messages. The rule for a rank's own messages lacked that excuse, which the rule for a peer's has.
With it, the same records pass. `Delivery.AMessageToOneselfOutlastsAStopUnlessGivenUp` shows that an acknowledgement excuses nothing, and neither does an earlier `give_up`.

## The simulation

In 11059199 (`--pairs --direct`), a stopped rank's machine wakes for 1 us between two pauses, and the check wants the error 1 ms after that. It came on the second waking, which the contract allows.
`Process::reads_by` followed only the first pause, and [has been corrected](restoring-the-simulations-checks.md#rules-that-were-wrong).

## Earlier checks

| Commit | What ran | Outcome |
|---|---|---|
| d1a92541 | The independent check: 89 runs, 2,167 faults, 38,980,674 operations | One report, 8400048. The slowest error took 4.42 s. Promise 5 was not judged. |
| d1a92541 | 222,800 seeds of the simulation, with 1,694,541 faults | [Thirteen failed.](thirteen-seeds-of-a-sweep.md) |
| 9e68fbbf to 95b28d78 | The independent check: 29 runs from 9400000, with 653 faults | 9400007 had 36 transfers late by over a second beside other jobs, and none with three cores to itself. A further run without `--crowded`, 9400804, had five late by less. |
| 9e68fbbf to 95b28d78 | 69 jobs of `make faults`, on three to six shared cores | Many late transfers, and 139 of `stall` in `collectives-7x4`. |
| 95b28d78 | 45,000 seeds of the simulation, from 10,000,000 | None failed. |

## The silent hole of 8400048 was the check's

It came back in one run of eight. The hole was an `MPI_Issend` whose sender was killed, and the only message to that rank that was never delivered. An earlier wildcard had matched it: its cancel was refused, and it failed 3.5 s later.
A synchronous send's bytes stay with its sender, so that is right. With `--pace 4`, two runs of three showed the like.

The first idea was to record a failed receive's status, but that only repeats what was posted. So each unfinished send that is passed now needs a lost sender, and an earlier failed receive of its own, which fits it.
The lost sender came from a review of the change. Four plants break one condition each.

## A plant for every rule

Listing the lines at which a plant had raised a violation showed over twenty rules that none reached, among them most on flushes, hangs and events. Each has one now.
Lent cores were only counted, and now a run with `--pin full` of `ranks` or `mpi` fails without them. `mpi` also uses an allocated window. What the runner itself notes, such as a crash, has no plant.
