# Checking the promises at the cap

Since [the last check](checking-the-promises-with-new-collectives.md), a call that waits [finds its message past the cap](matching-past-the-cap.md) on envelopes, and a deep queue is indexed in steps.
The old client couldn't show either: each of its receives takes the next message of a lane. So a new lane was added, again without sight of the implementation.

## What is promised

- A receive, probe, claim or collective that waits is never blocked by the cap, and never fails with `envelope_limit`. One that doesn't wait may, and then names the setting.
- It finds its message behind any number of others. A message that a probe has seen is found again by the receive.
- Matching keeps MPI's order, with wildcards. A failure leaves no silent hole, and nothing comes twice.
- The cap stops no acknowledgement, read or heartbeat, and the deadlines of promises 4 and 5 stand.

## What was attacked

With `--pile N`, every 3 s each rank sends N messages with random tags to each of ranks 0, 1 and 3, itself included. They are of 0 bytes to 128 KB and of every protocol. An eighth are synchronous, and a few are dropped.
For 2 s those three pick at their piles: by source or from any, with an exact tag, one of 15 masks or any tag, and by probes and claims that wait or don't. Receives are cancelled after up to 10 ms, or 1.5 to 4.5 s.
Then they sweep up the rest. The checker replays each rank's receives in the order posted. Each job has the same 14 faults: kills and stops of ranks and agents, cuts, resets and loss. At 23810d7:

| Job `piles-` | Cap | N | Delivered | Most of one sender's messages passed | Violations |
|---|---|---|---|---|---|
| `at-16` | 16 | 100 | 89,000 | 188 | 0 |
| `at-256`, with tight budgets | 256 | 300 | 266,000 | 584 | 0 |
| `at-6000` | 6,000 | 1,000 | 798,000 | 2,078 | 0 |
| `deep`, with up to 15,000 waiting at a rank | default | 1,500 | 1,308,000 | 4,393 | 0 |
| `with-no-traffic`, so that no wildcard waits throughout | 32 | 200 | 165,000 | 373 | 0 |
| `with-12-machines`, and mixed collectives | 64 | 60 | 201,000 | 124 | 0 |
| `with-long-lines` | 16 | 2,000 | 82,000 | 3,662 | **8** |

In each job, 15,000 to 22,000 receives passed an earlier message of their sender. None got a wrong one, and no call that waits got `envelope_limit`.

## Fixed: long lines at a small cap

**At 23810d7, `piles-with-long-lines` failed with `stall`.** Each machine holds up to 12,000 messages for each of the three ranks. Two collectives that all nine members had entered took 1.09 and 1.12 s, over 8 s after the last fault.
Their results were right. It needed no fault, and was common: 107 collective calls took over 0.5 s, and 384 over 0.25 s, the first of them at 3 s. Half of the pile's receives took over 10 ms, against 0.04 ms in `at-16`.

Held lines now start over less often, and speed up gradually. At 2480c94 the same job passes, and no job of `piles` has a stall of 0.5 s. With the checker's limit at 0.25 s, this one has 12, in five collectives that took up to 0.34 s.
That is still more than promise 5 gives a transfer. [The manual](../docs/limits.md#lateness-promise-5) lists it as a limit.

## Fixed: a short answer of `take_finished`

At 23810d7, if an earlier call had noticed 40 of 5,000 finished requests, it gave those 40, and the rest the next time. The client reads a short answer as all there is, so sends looked late, by under 0.6 s.
At 2480c94 it gives all 5,000 at once, for sends and for receives. The client was left as it is.

## Still open: completions past a full ring

**Completions that don't fit a rank's ring are not ready until it calls the library.** Promise 5 says that no call is needed. This is not about the cap, and has failed no run.
[The manual](../docs/limits.md#lateness-promise-5) gives the limit as 8,000 completions, or twice that if none is of a small receive. **At 5977dd5 that holds.** At 2480c94, small receives could meet it from 128 on.

In a program that was not kept, a rank posts its requests, collects the first 40, and sleeps for 4 s. Its peer matches the others after 1 s. It ran beside `full` at both commits.

These were ready at its first call, the 40 included:

| Requests | Posted | At 2480c94 | At 5977dd5 |
|---|---|---|---|
| Sends of 8 B | 16,000 and 20,000 | all, and 16,423 | the same |
| Receives of 16 KB | 16,000 | all | all |
| Receives of 8 B | 8,000 | all | all, in 10 runs |
| The same | 9,000 | all or 8,487 | all, in 3 runs |
| Receives of 4 KB | 8,000 | not run | all, in 10 runs |
| The same | 9,000 | all, 1,703 or 295 | all, 8,359 or 8,295 |
| Receives of 8 KB | 200, 500 and 5,000 | **167** each time | all, in 3 runs each |
| The same | 300, 1,000 and 2,000 | all | not run |
| The same | 8,000 | not run | all, in 10 runs |
| The same | 9,000 | not run | all, or 8,231 twice |

At 5977dd5, 200, 500 and 5,000 receives of 8 B and of 4 KB were all ready too, in 3 runs each. Past the limit, all bytes were in place, and the rest were ready within 2 ms of that call.
Payloads of up to 8 KB [can travel in the ring](../docs/architecture.md), and took the completions' room. Since 5977dd5 they leave half of it. No plan checks this limit.

## The checks themselves

- `envelope_limit` is now accepted only from a probe or claim that doesn't wait. The excuses for receives and collectives are gone, and `held` now means a call that waited beside its message.
- **49 false alarms in `zombie-pairs` were the checker's.** In three rounds, the team was just the two machines that had been replaced. Their zombies ran those rounds among themselves,
  and were timed against the other machine's *successors*. Teams follow the wall clock, so few runs meet this. Since 28a9ea5, a zombie is timed against a zombie where both entered, and the same record has no violation.
- **A second reader accepted that edit,** as the check was really wrong, but found one case in which it was laxer than before. B is replaced, and A meets B's successor. Then A is replaced too, and both of B's lives enter a round with A's zombie.
  That zombie must not deal with B's, but was timed against it. Since 297ddc5 it is timed against B's zombie only if its own pause began before B's successor started. The record with the 49 false alarms still has no violation.
- **A second reader accepted that tightening too.** The checkers from before 28a9ea5, of it, and of 297ddc5 judged 32 made-up histories. Where A was paused after B's successor started, the last agrees with the first, and otherwise with the second.
  Against 28a9ea5 it gains one violation: A's zombie succeeds before B's successor has entered. It drops one: A's zombie succeeds after that, but before B's zombie has entered. The contract allows this, as all its members had entered.
  A zombie that first meets B's successor after it wakes is still timed against B's zombie, if both entered.
- In a pile, a receive of unknown outcome excuses any number of missing messages that fit it. In the other lanes it excuses one.

## Every run

All with the seed 1. These were at 23810d7, on 20 cores of a host that had other work. Builds ran beside them.

| Plan or job | Faults | Operations | Violations | Slowest error |
|---|---|---|---|---|
| `envelopes`, beside `strained` | 13 | 0.71 million | 0 | 3.56 s |
| `strained`, which **failed** | 76 | 24.4 million | 49 false ones, and no other | 4.00 s |
| `piles-at-256`, to try the new client, beside `strained` | 14 | 0.96 million | 0 | 3.55 s |
| The first four jobs of `piles` | 56 | 6.8 million | 0 | 3.57 s |
| The other three, which were added afterwards, and **failed** | 42 | 3.4 million | **8** of `stall` | 3.57 s |

The author of the fix ran `piles-with-long-lines` twice on a runtime between the two, the second time only to keep the record. Neither run had a violation, in 1.34 and 1.35 million operations.
The second had no stall over 0.25 s. With that limit, the record that failed has 842 violations: 840 of `stall` and 2 of `held`.
Those include messages. The 384 above were reported as collective calls only, and were not counted again.

The next check was at 2480c94, with the checker of 297ddc5, on 32 cores that had no other work. Each plan ran once, unchanged. Small builds and the program of two ranks ran beside `full`.

| Plan | Faults | Operations | Violations | Slowest error |
|---|---|---|---|---|
| `full` | 435 | 17.3 million | 0 | 4.86 s |
| `piles` | 98 | 10.4 million | 0 | 3.56 s |
| `envelopes`, beside `piles` | 13 | 0.71 million | 0 | 3.54 s |
| `compute`, beside `piles` | 0 | 0.58 million | 0 | no error |
| `strained` | 76 | 29.1 million | 0 | 4.00 s |
| `profiles`, beside the first jobs of `strained` | 52 | 0.91 million | 0 | 3.56 s |
| `collectives`: 604,000 calls succeeded | 80 | 5.8 million | 0 | 4.02 s |
| `wide`, beside the first jobs of `collectives` | 9 | 2.9 million | 0 | 4.00 s |
| `overload`, alone | 0 | 8.4 million | 0 | no error |

`forsaken` is part of `full`, and `short` was not run. `overload` did 11.1 million at dc642d8, and 8.0 and 10.8 before that. One run doesn't show whether it has become slower.

The final check was at 5977dd5, whose only change to the runtime is the room for completions. It had the same checker and cores, and each plan ran once, unchanged.
Small builds, the checker on two old records and the program of two ranks ran beside the first minutes of `full`.

| Plan | Faults | Operations | Violations | Slowest error |
|---|---|---|---|---|
| `full` | 435 | 17.5 million | 0 | 4.85 s |
| `piles` | 98 | 10.4 million | 0 | 3.54 s |
| `envelopes`, beside `piles` | 13 | 0.72 million | 0 | 3.51 s |
| `compute`, beside `piles` | 0 | 0.57 million | 0 | no error |
| `strained` | 76 | 37.8 million | 0 | 3.96 s |
| `profiles`, beside the first jobs of `strained` | 52 | 0.90 million | 0 | 3.55 s |

**No run failed, and none had a violation.** `collectives`, `wide` and `overload` were not repeated, for lack of time. `short` was not run.
