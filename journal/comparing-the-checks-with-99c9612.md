# Comparing the checks with those of 99c9612

Nothing may be weaker than it was, and a replaced test must be as strict. This compares the simulation's checks, the fault checker and its plans, the contract, and the tests that existed then.
The contract, the checker's rules and the plans' faults and limits are unchanged. No test is disabled, and only new tests can be skipped.

## Looser without a reason, and restored

| The place | Now |
|---|---|
| A late joiner could be told of `agent_lost` at any time, and any number of times. | Once for each peer, and as it attaches. For a leaver it may come later, but not after the rank has acknowledged its own loss. That holds for survivors too. |
| A recall of unknown outcome excused a hole in the order. | Only if the message was seen to leave the receiver's queue after the recall, while its sender was not lost there. Any other hole needs an acknowledgement. |
| Every job with faults as it ends had [a roll call](bugs/leaving/a-leave-that-was-heard-without-a-trace.md), whose probes could hide a late loss. | Only the four that kill an agent, where the checker accused wrongly without it. |
| The test of `Ledger` for an awaited endpoint that has stopped receiving had lost its late-joining rank. | It has both senders. The rank gets `agent_lost` until the endpoint is back, [as it must](bugs/membership/late-joiner-is-not-told-of-messages-lost-with-its-agent.md), and then `peer_left`. |
| The test of `Tenancy` for several missed leaves had moved from a neighbour to a far machine. | There is one for each. The neighbour also reports a loss, since the leave now waits for it, which makes the cut 3 s long. |
| All nine tests of `HeadStarts` went with [their mechanism](bugs/progress/head-starts-delay-halos.md). | Seven are back as `LateReceives`, less the demands that bytes move before the match. |

`LateJoinerChecks` and `RecallChecks` plant five violations, all of which the looser checks passed. The stricter ones found no bug in 36,000 fresh seeds.

## Looser, and justified

| The place | Why |
|---|---|
| A late joiner gets `agent_lost` at all. | Promise 2: messages for it went with the agent. |
| A survivor that stays away from a new agent for over 2 s may be called stopped. | Promise 4 rides out only 2 s. |
| A return has 0.5 s after a loss that a first contact has only just revealed. | The contract sets it no time, and it needs a connection. |
| A leaver's messages may pass the loss of a successor that was only announced. | Promise 1: they stay receivable. |
| A second receive of one claim may give `bad_argument`. | The call is new, and its message has been taken. |
| In a holdup, a report is judged as of when it was made, and a stuck atomic by what it found. | The rank has not resumed yet, and atomics are atomic only among atomics. |
| Some tests name open bugs that they may meet. | All are tests of holdups, which are new. Any other violation fails them, and a seed fails in any case. |
| A start whose order stopped clocks hide needs a further start, in `SeatDispute`, `RealMachines` and the simulation. | Promise 1. [The old rule returned to an older start.](bugs/membership/older-start-returns-after-its-successor.md) |
| `Lanes` waits for a holdup to end after a disconnect. | Promise 3 begins with the completion, which waits for that too. |
| A step of `DeepQueue` and `Turns` walks 32,768 messages, where it indexed 2,048. | It is other work. Indexing keeps its step, and promise 5 is checked by time. |
| No test has a local read pass a stopped agent, or runs Open MPI over the provider. | Those paths [hung](bugs/memory/direct-read-hangs-in-a-stopped-neighbours-slow-page.md) or [gave wrong answers](bugs/mpi/mpi-provider-path-gives-wrong-answers.md), and are gone. Neither was promised. |
| `Trace` keeps a peer alive, `RealMachines` adds a minute to a job's age, and `Metrics` picks other ports. | Each removes a race from the scene, and asserts the same. |
| A newer test of `Searching` allows 14.5 ms after a cancel, where it had 5. | A cancel now waits for its search. Promise 5 allows 70 ms there. |

The cases and `tests/promises` are newer than 99c9612, and their own histories were only sampled.

## Seeds that failed

`--piles` together with `--holdups` is in no test. Three of 1,000 seeds failed there by no open bug, under the looser checks too. One was [a bug of the `Rota`](bugs/membership/a-near-party-was-awaited-as-long-as-a-far-one.md).

In the other two, the check of stuck stores was wrong. A peer had been reported lost and then back, and only after that did its atomic get stuck. A wildcard then repeated the unacknowledged loss, and the check took that for news of the peer's end.
It now passes such an error only for the incarnation that was reported back before the store got stuck, with the old cause, and while the agent has not lost the peer again. `RepeatedLossChecks` holds it to that.
