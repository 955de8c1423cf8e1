# The last check of the fixes after version 0.2

All of it ran on a 32-core EPYC virtual machine, with the `src` and `include` of f127064f. Only tests and documents have changed since.
`make faults`, the independent check and the cases ran one after another, with nothing beside them but a few replays, a short build and the end of the checkers. Eight loops of one case ran for 75 s beside the cases. The simulation, the fuzzers and the README's commands ran before them, side by side with other tests.
[results.md](../docs/results.md#the-promises) has the outcome. This page has what lies behind it.

## `make faults`

It ended with the status 3. Its own jobs kept the load at about 60 in the first ten minutes.

| Job | Judged | Late | The worst, over its bound |
|---|---:|---:|---:|
| `collectives-67x2` | 1,583,045 | 214 | 2.96 |
| `profiles/infiniband-100` | 89,769 | 51 | 2.73 |
| `full/fetching-ahead` | 116,520 | 24 | 1.57 |
| `overload` | 3,069,419 | 10 | 1.22 |
| `full/full-load` | 280,752 | 7 | 1.36 |
| `full/forsaken` | 140,661 | 3 | 1.20 |
| `strained/collectives-9x2` | 10,579,168 | 3 | 1.01 |
| `full/polling` | 251,261 | 1 | 1.03 |

None of these has been traced. [Waits for cores](bugs/progress/transfers-are-late-at-full-load.md) are the likely cause.
An earlier run of 1eade504, on another such machine, had only nine late transfers. That is no control, so the three worst jobs ran again on one machine, the two versions alternately, with builds and small tests beside them:

| Late transfers, and the worst over its bound | 1eade504 | The same source as above |
|---|---|---|
| `collectives-67x2`, first pair | 102 (2.74) | 28 (1.21) |
| `collectives-67x2`, second pair | 8 (1.15) | 0 (0.89) |
| `profiles/infiniband-100` | 0 (0.15) | 0 (0.39) |
| `full/fetching-ahead` | 0 (0.74) | 1 (1.03) |

The count varies more from run to run than between the versions, and the last two jobs are hardly late without the plan's other jobs beside them. So these show no regression, but are too few to rule out a small one.

## The independent check

The seeds 13000007 to 13000011 ran for 80 s. Twenty from 13001000 to 13001065 ran with `--kinds barrage --several 0` for 100 or 160 s, and gave all but 56 of the faults. So the faults of the network, but for short cuts and resets, were barely tried.
Five ran at a time, on six cores each, and some batches overlapped. Four runs had more ranks than cores, and so don't judge lateness of under a second. In the others, 15 late transfers were put down to stalls of the host, and one to too few cores.

- **Seed 13001004 reported *a collective hangs*.** Rank 1 had just been restarted, and waited in a group with rank 0 for 6.7 s, until it was killed. Rank 0 has no record of entering, and read of that restart 9 ms later.
  So it is taken for the workload's mistake: a member whose `add` fails leaves the round without a record or a word. That is inferred, and the workload is unchanged.
- **The checker of `--piles` is too slow for 160 s of a barrage.** It was ended after 900 s with no verdict on 13001003, whose faults aren't counted.

## The simulation

There were 7,500 seeds for each of 14 sets of options, from 31,000,000. With `--holdups`, 3,665 failed only by the open bugs of stuck copies. Seven failed otherwise, and do so on 39119017 too:

| Seeds | What they show |
|---|---|
| 31008167, 31011701, 31088581 | [A resumed rank's write lands after the news of its stop](bugs/membership/resumed-ranks-write-lands-after-news-of-its-stop.md) |
| 31085894 | [A receive gives the wrong cause](bugs/membership/receive-gives-the-wrong-cause-after-a-stop.md) |
| 31044164 | [A new endpoint is told of an old loss](bugs/memory/new-endpoint-is-told-of-a-held-up-ranks-old-loss.md) |
| 31039054 | [An error comes later than a holdup explains](bugs/memory/errors-come-later-than-a-holdup-explains.md) |
| 31095361 | A wildcard at the cap on envelopes took 72 ms. It was not traced, and looks like [an open bug](bugs/progress/wildcard-at-the-cap-is-late-beside-a-cut.md). |

## The fuzzers

`handshake` failed within seconds, by its own mistake. It advanced a knock that it had never sent, which `Handshake` then takes for finished. No caller does that, as a review by a model confirmed.
It now knocks as an agent does, and ran for 60 s with no finding.

## The README and older programs

From a fresh clone, `make demo`, the first program, the galaxy, `make install`, `orrery doctor`, `mpirun` and three launchers with a secret all worked. `srun` and `orrery status` were not tried there.
The seven examples of 1eade504 compiled against the installed copy, and ran to their end.

## The cases

Of the fixed ones, 801 passed and three failed. Of the open ones, 67 showed their bug and three did not.

- **Two MPI cases were killed from outside,** in the second in which a case of 70 machines cleaned up. The likely cause is that it killed by a list of ids, some of which had been used again. The clean-up now looks at each process just before. That was staged later, in a PID namespace where strangers took each id that came free while the list was held for 2 s: the old clean-up killed 104 of 500, and the new one none. The launcher signals no stale process group, though [a Ctrl-Z could stop a stranger](bugs/launch/ctrl-z-stops-a-stranger-with-a-reused-id.md).
- **`earlier-exit-uses-up-the-grace`** failed in one of 15 jobs. It was [probably a stall](bugs/collectives/earlier-exit-uses-up-the-grace.md). Then 300 such jobs passed, and so did 290 on 39119017.

In an earlier run beside other tests, only `mass-failure-starts-a-storm` failed: one rank was reported stopped as the machines were woken. That was [a bug](bugs/membership/woken-rank-that-waits-for-a-core-is-declared-stopped.md).

## Since then

The later fixes have had `make test`, and the independent tests that their pages name. This whole check has not been repeated on them.
The cause of the failure of `mass-failure-starts-a-storm` was then found: [a woken rank that waits for a core](bugs/membership/woken-rank-that-waits-for-a-core-is-declared-stopped.md). With staged reuse of ids, the old clean-up killed 104 of 500 strangers, and the new one none.
In 84,000 further seeds of the team's simulation, only `--recurring --first 500977 --most-machines 8` failed. Its team advances, but doesn't end in time. It does so on the older source too, and has not been traced.
