# Letting the user choose the error deadline

**The problem.** An outage of 3.5 s ended a job that Open MPI would have ridden out. About a hundred constants, in every layer, were tuned to each other and to the contract's 2 s and 5 s.

**Options.** The first three were argued, not built.

- *Run the engine's clock faster or slower.* One line, but pacing reads the same clock. Under an hour, a wait of 4 ms would take 3 s, against promise 5.
- *Scale every time-out in proportion.* Under an hour, leases would be renewed every 6 minutes and a cut connection redialled after 12, so a cut of a second would cost minutes.
- *A table of times in the engine's environment.* It keeps the core free of a global, but changes the constructors of thirty small classes, and does nothing for the library, the launchers or MPI.
- *A `TimeLimit` that says how it follows the deadline* (`base/error_deadline.hpp`). This won. A constant keeps its place and its usual value, and is `in_proportion`, `at_most` or `at_least`.
  Below 5 s, the detector is the usual one run faster, tick and all, so the arguments for it carry over. Above, only the time-outs grow. Sums stay linear on each side of 5 s,
  so the assertions of `core/timing.hpp` cover the whole range by its three corners. The price is one global in each program or library: a process has one deadline.

Ages on the wire have 16 bits of milliseconds, which end at 65 s. Their unit grows with the deadline, to 0.72 s, and the slack before the deadline grows too, to 180 s.

**What was seen.**

| Run | Result |
|---|---|
| `simulate --verbose` at 5 s, before and after: 400 plain seeds, 60 of each of six tempers, 3 of 100 machines | The same output |
| At 1 s, 200 seeds of each of six tempers | One failure, below. The slowest error otherwise took 0.999 s. |
| At 15 s, 150 seeds of each of four tempers | No failure |
| At 3,600 s, 16 seeds of each of four tempers | No failure. The slowest error took 3,599.5 s. |
| The plan `short` at 1 s | No false alarm, and the slowest error took 0.78 s |
| The plan `short` at 15 s | No violation, and the slowest error took 11.3 s |

Both plans ran four jobs on two cores of a loaded host, where 0.2% of the transfers were late. They say nothing of promise 5.

At 1 s the checker first blamed six flushes between live peers, of 1.0 to 1.7 s. Its limit for telling a hang from a wait had shrunk with the deadline, though the client posts its receives no sooner.
The one that was traced ended in the millisecond in which its last receive was posted. That limit now stays at 5 s or more.

`simulate --error-deadline 1 --pairs --direct --seed 71` fails. One machine is paused, and the only other, which it has never heard, is paused later and for longer. The first leaves out its whole pause,
as the contract says of a witness that is still paused. The checker allows only the time that both were paused. Nothing in that depends on the deadline, and it is left open.

**Not covered.** A link's longest round trip shrinks with the deadline, and TCP's own 200 ms do not, so a lossy path has less slack under 1 s. The checker of the plan `teams` and the teams' simulation keep the usual deadline.
