# Restoring the simulation's checks

The checks had gathered excuses, and some rules that were known to be wrong. A model held each against the contract of 895818f, with a build that reported every seed in which an excuse decided the verdict.
That audit ran 56,600 seeds: 3,200 of `--stops --pairs --direct`, 7,000 of `--holdups --pairs --direct`, 16,600 of `--leavers --holdups`, 13,600 of `--leavers --pairs` and 16,200 of `--addresses`. A seed counts for one excuse at most.

Two bugs of Orrery's came of this work, and both are fixed: [a wildcard that ignored a loss](bugs/membership/an-old-acknowledgement-hid-a-loss-from-wildcards.md), and [one that told of a loss before a store had landed](bugs/memory/a-wildcard-gave-away-two-withheld-losses.md).

## Rules that were wrong

Each test has the sound run, and a planted violation.

| Seeds | What was wrong | Now | Test |
|---|---|---|---|
| 1753, 2561, 3249 of `--pairs --direct --piles` | The check looked for a recalled message only after the notice before, and not among those that wait behind a copy. | It looks just before and after the recall, in both queues. A message that went earlier is no longer put down to the recall. | `RecallChecks` |
| 584, 2065, 2551, 4944 of `--pairs --direct --holdups`, 3265 of `--piles --holdups` | A rank got the time of its copies after a stop but not after a holdup, and only one pause could put that off. | A stop gets that time through any pauses. For holdups the change was [undone](#rules-that-had-become-too-loose). | `BacklogChecks` |
| 4268 of `--piles --holdups` | A wildcard from before the acknowledgement of a predecessor's loss was taken for news of the successor's end. | It is judged by when it was posted. | `RepeatedLossChecks` |
| [Two of `--leavers`](a-claim-that-waited-for-its-own-acknowledgement.md) | A match was timed from before it was allowed. | It is timed from the acknowledgement. | `SuccessorChecks` |
| 1092102 of teams, on an older protocol | A team had a limit on time where the contract promises it no working job. | The limit stays. An excuse was built, but no seed of 40,000 needed it, and the review of the change, by a model, refused it. | `TeamSimulation.Catches.DawdleBesideAFailingPath` |

## Stores after news of their origin's end

Only the excuse for a claim reads the engine's state, and only to narrow itself.

| Excuse | Seeds that needed it | Verdict |
|---|---:|---|
| The store was posted after the target had been told of the loss. | 0 | Removed. |
| A send or access fails for an old loss after the return. | 0 | Removed. The agent can withhold that error. |
| The target has any unread news of the origin. | 139 | Narrowed: the last unread event must be the return of that very incarnation. Promise 5 lets a live peer's write wait for no call of its target. |
| A wildcard repeats an old loss. | 6 | Kept, as promise 4 makes it fail until the acknowledgement. It must have been posted before that, and have the cause of an event of that loss. The origin's return must have been in the ring before the store began. |
| A claim fails for an old loss. | 0 | Kept, as promise 1 drops a predecessor's messages, and `StuckStoreChecks` shows a sound run that needs it. The claim must be older than an event with that cause, and the return older than the store. The peer must not have been lost again. |
| A send fails with `peer_left`. | 75 | Narrowed to origins that have stopped receiving, and sends from before their leave. Such a peer may still write, so no agent could keep the strict rule. |
| A predecessor's address is refused. | 0 | Kept. By promise 1 an address is of one incarnation. |

Two tests wanted a wildcard's repeat of an unacknowledged loss to count as news, once the engine had lost the peer again in secret. The contract requires that error, and it tells the rank nothing. They now plant the error after the acknowledgement.

## Ranks that read late

| Excuse | Verdict |
|---|---|
| Transfers to a stopped rank were not timed. | They are timed from its waking. A stopped rank still matches nothing. |
| Sends and writes ended when their completions reached the ring. | That holds only if their rank was stopped before it read them. |
| Accounts were compared only while the library was idle. | At other times a matcher may keep no more than it has been charged. |
| A stopped rank's errors are due once it has run and copied, for up to 50 ms. | Kept. The contract gives a machine 0.5 s from its waking. |
| A claim's receive fails, though the acknowledgement follows it at once. | Kept, for 9 seeds. By promise 4 an application resumes by acknowledging, and the receive came first. |
| The same for `agent_lost`. | Kept, for 1 seed, and for the same reason. |
| The lane within a machine catches up once it is 25 ms behind. | Kept, and not measured again. Promise 5 judges by the rate of a raw copy, so the model must have the rate by which it is judged. The real lane's waits are for the tests of real machines. |

## Holdups and stopped clocks

Any holdup used to explain any late error or event of its rank. A stuck copy of the agent's that stores into no region now explains no event, and only the errors of a leave and of the operations whose buffers it has.
A stuck store and a stuck copy of the library's still explain all that they overlap, and any holdup still explains late transfers of its rank. Such seeds name an open bug, and pass CI.

Without the excuse for a stopped clock that no neighbour has witnessed, 472 of 10,000 plain seeds fail. The contract has no such excuse, so this is [a limit of Orrery's](../docs/limits.md) and no mistake of the strict rule.
It stays, since nothing on a machine can tell it of such a pause.

## The search afterwards

39,000 seeds of the five modes above showed only the open bugs of holdups. Of 12,800 more with `--holdups`, `--piles --holdups`, `--pairs --direct --piles` and `--stops`, two failed otherwise, as they do under the old checks.
One was [a message that reached the wrong endpoint](bugs/membership/a-send-to-an-unmet-start-reached-the-next.md), which is fixed. In the other, 404361 of `--holdups`, a leave fails 23 ms after the end of the holdup that has made it late. [Another seed of that kind](bugs/leaving/failed-leave-outlasts-its-stuck-store.md) has been traced since.

## Rules that had become too loose

An independent review, by a model, compared the checks with those of the release 1eade504, and found four rules that this work and [that on the independent check](the-independent-checks-excuses.md) had loosened without good reason.
Each test plants a violation, and fails with the loose rule.

| What passed | Now | Test |
|---|---|---|
| A peer was lost, resumed, and was lost again for the same cause. A claim's error that gave the second loss away counted as old news, so a stuck store could land after it. | The return must have been acknowledged before the receive, and the agent must not have lost the peer again. | `StuckStoreChecks` |
| Any event that named a leaver, even its loss, was taken for its arrival. Its messages were then timed from the acknowledgement of its successor. | Only `restarted` is an arrival. | `SuccessorChecks` |
| A holdup explained up to 50 ms of copies after its end, and any pause that adjoined those. | It explains 1 ms. | `BacklogChecks` |
| In `tests/promises`, a wildcard's `peer_returned` was excused by an event that came at any time, even after the error. | The event must have been ready for 3 s. It counts as ready 0.5 s before the rank took it, or before a pause or a long computation of that rank. | `borders.py` |

The second had a twin, which the release has too. Each later acknowledgement for that peer counted as another one of the leaver's loss, and restarted the same clock. Only the first counts now.
The fourth rule has been tried only on made-up records. It doesn't excuse a rank that reads its event seconds late for no known reason, as in seed 9501001.

The five seeds for which the third rule had been loosened are other runs by now, and pass or show only the open bugs of holdups. Fresh seeds from 61,000,000 on gave this:

| Options | Seeds | Failed, other than by the two open bugs of holdups |
|---|---:|---|
| `--holdups` | 4,000 | 62001973 |
| `--pairs --direct --holdups` | 1,700 | 61200136, 62200006, 62200751, 62200805 |
| `--piles --holdups` | 1,200 | 62300632 |
| `--leavers --holdups` | 1,000 | None |
| `--leavers`, `--leavers --pairs` | 2,000 and 3,000 | None |
| None, `--stops`, `--addresses` | 2,000, 1,000 and 1,000 | None |

Only 62200006 passes the loose rules. It and the other four of the first two rows are expected to fail in [an open case](bugs/memory/errors-come-later-than-a-holdup-explains.md).
No fix was tried, as each is already late by its holdup. In 62300632 a wildcard at the cap is late beside a cut, which looks like [another open bug](bugs/progress/wildcard-at-the-cap-is-late-beside-a-cut.md).
