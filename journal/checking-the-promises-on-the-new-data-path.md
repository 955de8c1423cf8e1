# Checking the promises on the new data path

[The independent check](../tests/promises/README.md) was extended from the documents and headers, and run while the data path and the failure detector changed.
The table has 51 runs, with 1,722 faults and 35 million operations. 10 of them, with 365 faults, ran on the last code, 7f6b8b73.
Apart from the three controls below, no run had wrong bytes, a lost or repeated message, a wrong order or a touched buffer. Every planted violation was found.

## What is new in the check

| Promise | How it is checked | Control |
|---|---|---|
| Damage costs only time, or is a cut (C44, S10) | The switch changes bits of payloads. TCP counted no bad checksum. | With the checksum off, it gives wrong bytes in receives, reads, collectives and regions. |
| No store lands after its successor's address (A79) | Ranks make a group of each successor's address, and watch their region. | At d6f04d06, before the fix, it found 9. A first try found none: it staged too few leaves with stores in flight. |
| Each attempt at a claim (A56) | Each is recorded, needs a cause for its error, and has a deadline. | Plants |
| Bad buffers and the fault handler (A59, A80) | Calls with one bad page, pages that go bad under a read, and faults of the program's own. | Plants. The handler has none, as a breach is a crash. |
| Teams (T1 to T4) | The workload `team`. | Plants |

The new faults change what a seed means, so a seed of an earlier page needs the check of its commit.
One rule was replaced: a collective may now fail with a larger group of its context, as api.md allows, if that group's error has a fault behind it.

## What it found

| Seeds | Finding | State |
|---|---|---|
| 3100901, 3100903, 3100010 | With every large packet damaged, errors took up to 6.2 s, and blocks stayed stuck for up to 5.8 s after the damage. | Fixed in 7caaa866. Later runs held. |
| 3100906, 3101000 to 3101004 | Dropping a matched receive waited for its whole transfer: up to 8 s under packet loss, or for the sender's stuck page. Seed 6327 had once shown the symptom, and did not again. `--kinds loss --lasting 7 8` stages it. | Fixed in e762fbe0. A withdrawal, which took 6 s once, can still wait. |
| 3103002, 3103005 | A drop waited for a stuck page of its own rank. | A known limit, as nothing may touch the buffer afterwards. |
| 3103004 | **A team stayed shrunk.** A machine woke from a stop of 16 s. The generation that began 0.3 s later gave it no slot, and ran with 8 of 9 for the remaining 25 s. | **Open,** and not traced. No answer was wrong. |
| 6327, 3101004 | Collectives failed with a larger group of their context. | The rule was wrong: see above. |
| 3103003 | The self-test crashed, as a plant had removed a claim from under its attempts. | The check's fault. The table has the same record, judged with that plant narrowed. |

## Lateness

Two to four jobs shared four cores of a host whose load average was between 50 and 740. So lateness of under a second was counted apart, and **these runs don't judge promise 5.**
Lateness of over a second came in seed 6327, while applying one fault took a second, and in the runs from 9e1d9fef on, while tests of overload used every core of the host.
Seven of those runs were traced. In three, a sleeper on each core was held up for over half of the worst intervals, which fell in the same seconds in separate jobs.
In the other four, transfers took up to 2.6 s with the sleepers held up for only 11 to 46%. The load is the likely cause, but that is not shown.
The three runs that began once that load had ended, 3103005 to 3103007, had none.

`tests/faults/injector short` made 20 faults each time, and found no violation. At 9c1b9730, beside two other jobs, 802 of its transfers were late.
At 9e1d9fef, alone on the four cores, none was, and the slowest error took 3.76 s. It did not run after the failure detector had changed.

## Every run

In the order in which they ended. An earlier one, 3100900 at d53df810, is void: nft refused its damage, and the check passed all the same. A fault that can't be made now fails the run.

| Commit | Seed | Workload | Faults | Operations | Outcome |
|---|---|---|---|---|---|
| d3bdfb3d | 3100000 | ranks | 34 | 753,550 | held |
| d3bdfb3d | 3100001 | endpoints | 33 | 874,435 | held |
| d53df810 | 3100902 | ranks, `damage`, checksum off | 2 | 76,507 | fails, as it must: 4,502 violations |
| d3bdfb3d | 3100002 | ranks, barrages | 76 | 334,943 | held |
| d53df810 | 3100901 | ranks, damage | 6 | 219,644 | *no error in 5 s (damage_large)* 20; *dropping a request took over 5 s* 1; *a flush took over 5 s* 2 |
| d3bdfb3d | 3100003 | endpoints | 27 | 1,455,652 | held |
| d3bdfb3d | 3100903 | ranks, `damage_large` | 8 | 301,731 | *no error in 5 s (damage_large)* 783; *dropping a request took over 5 s* 8; *an exposure or withdrawal took over 5 s* 1; *a flush took over 5 s* 5; *stuck after healing* 8; *an attempt at a claim hangs* 2 |
| 9c1b9730 | 3100010 | ranks, damage | 32 | 388,494 | *no error in 5 s (damage_large)* 30; *a flush took over 5 s* 1 |
| 9c1b9730 | 3100011 | endpoints, barrages | 127 | 867,016 | held |
| d6f04d06 | 3100904 | ranks, `successor_behind_hold` | 32 | 308,319 | held |
| 9c1b9730 | 3100012 | ranks | 27 | 638,932 | held |
| d6f04d06 | 3100905 | ranks, `successor_behind_hold` | 39 | 407,182 | *a store landed after its successor's address* 9 |
| 9c1b9730 | 3100014 | ranks | 26 | 596,821 | held |
| 9c1b9730 | 3100013 | endpoints | 24 | 2,271,195 | held |
| 9c1b9730 | 3101000 | ranks, slow pages | 28 | 335,555 | *dropping a request took over 5 s [a stuck page]* 4 |
| 9c1b9730 | 3100015 | endpoints, agents | 27 | 930,932 | held |
| 9c1b9730 | 3102000 | ranks, copies | 27 | 601,895 | held |
| 9c1b9730 | 3101002 | ranks, slow pages | 24 | 519,135 | *dropping a request took over 5 s [a stuck page]* 3 |
| 9c1b9730 | 3102001 | endpoints | 22 | 1,005,252 | held |
| 9c1b9730 | 3101004 | ranks, slow pages | 28 | 496,532 | *dropping a request took over 5 s [a stuck page]* 5; *error without cause in a collective [its context broke for an outsider]* 2 |
| 9c1b9730 | 6327 | ranks, the earlier check | 73 | 1,583,542 | *error without cause in a collective* 3; *late by over a second* 1 |
| f657b2dc | 3102002 | ranks | 27 | 1,245,440 | held |
| f657b2dc | 3100906 | ranks, `loss` | 10 | 713,477 | *dropping a request took over 5 s [packet loss]* 17; *an exposure or withdrawal took over 5 s* 1 |
| f657b2dc | 3100907 | ranks, `damage_large`, checksum off | 2 | 110,601 | fails, as it must: 1,252 violations |
| f657b2dc | 3100908 | ranks, short damage | 7 | 178,147 | held |
| f657b2dc | 3100909 | ranks, `damage` | 1 | 87,495 | held |
| f657b2dc | 3100910 | endpoints, `mass_failure` of 12 | 36 | 455,983 | held |
| f657b2dc | 3102003 | endpoints, leaves | 36 | 2,343,566 | held |
| d361a7fa | 3100911 | team | 15 | 101,737 | held |
| d361a7fa | 3100912 | team, spares | 26 | 196,385 | held |
| d361a7fa | 3100913 | team, up to three machines | 52 | 144,416 | held |
| e762fbe0 | 3100914 | ranks, `loss` | 10 | 923,970 | held |
| e762fbe0 | 3100906 | ranks, `loss` | 10 | 868,399 | held |
| e762fbe0 | 3100901 | ranks, damage | 6 | 333,081 | held |
| 9e1d9fef | 3103000 | ranks | 39 | 882,068 | *late by over a second* 28 |
| be82b1b3 | 3104000 | ranks, barrages | 60 | 535,855 | *late by over a second* 1 |
| be82b1b3 | 3104001 | endpoints, agents | 18 | 815,663 | *late by over a second* 47 |
| be82b1b3 | 3103001 | endpoints, mass failures | 64 | 1,055,405 | *late by over a second* 105 |
| be82b1b3 | 3104002 | ranks | 28 | 426,462 | held |
| be82b1b3 | 3103002 | ranks, slow pages | 25 | 610,827 | *dropping a request took over 5 s [a stuck page]* 1; *late by over a second* 2 |
| 7f6b8b73 | 3104004 | ranks, leaves | 40 | 687,429 | held |
| 7f6b8b73 | 3104006 | ranks, damage | 40 | 456,929 | *late by over a second* 3 |
| be82b1b3 | 3104003 | endpoints, barrages | 163 | 2,921,539 | held |
| 7f6b8b73 | 3104008 | mpi | 8 | 163,109 | held |
| 7f6b8b73 | 3103003 | ranks, damage | 30 | 541,306 | held |
| 7f6b8b73 | 3103004 | team | 3 | 57,340 | *no recovery* 2 |
| 7f6b8b73 | 3104005 | endpoints | 29 | 981,136 | *late by over a second* 122 |
| 7f6b8b73 | 3104010 | ranks | 43 | 879,762 | *late by over a second* 74 |
| 7f6b8b73 | 3103005 | ranks, slow pages | 22 | 644,122 | *dropping a request took over 5 s [a stuck page]* 1 |
| 7f6b8b73 | 3103007 | ranks, barrages | 141 | 523,618 | held |
| 7f6b8b73 | 3103006 | mpi | 9 | 194,342 | held |
