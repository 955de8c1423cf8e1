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
Then they sweep up the rest. The checker replays each rank's receives in the order posted. Each job has the same 14 faults: kills and stops of ranks and agents, cuts, resets and loss.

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

## Still open: long lines at a small cap

**`piles-with-long-lines` fails with `stall`.** Each machine holds up to 12,000 messages for each of the three ranks. Two collectives that all nine members had entered took 1.09 and 1.12 s, over 8 s after the last fault.
Their results were right. It needs no fault, and is common: 107 calls took over 0.5 s, and 384 over 0.25 s, the first of them at 3 s. Half of the pile's receives took over 10 ms, against 0.04 ms in `at-16`.

[memory.md](../docs/memory.md) allows time in proportion to the line, but promise 5 doesn't. The record doesn't show where the time goes.

## Still open: two completions that come late

Neither is about the cap, and neither has failed a run. Each was shown by a program of two ranks that was not kept.

- **Past 16,383 completions that a rank has not collected, the rest are not ready until it calls the library.** With 20,000 receives or sends, all bytes were in place after 2 s, but `test` of the last said no.
  All were ready within 3 ms of that call, also with 60,000. Promise 5 says that no call is needed.
- **`take_finished` can leave out requests that finished long ago, with room to spare.** If an earlier call had noticed 40 of 5,000, it gives those 40, and the rest the next time.
  The client reads a short answer as all there is. So sends of ranks that had just computed for 1.5 s looked late, by under 0.6 s. **That could pass 1 s, and fail a run.** The client was left as it is.

## The checks themselves

- `envelope_limit` is now accepted only from a probe or claim that doesn't wait. The excuses for receives and collectives are gone, and `held` now means a call that waited beside its message.
- **49 false alarms in `zombie-pairs` were the checker's.** In three rounds, the team was just the two machines that had been replaced. Their zombies ran those rounds among themselves,
  and were timed against the other machine's *successors*. Teams follow the wall clock, so few runs meet this. Since 28a9ea5, a zombie is timed against a zombie where both entered, and the same record has no violation.
  **That edit has not had a second reading yet.**
- In a pile, a receive of unknown outcome excuses any number of missing messages that fit it. In the other lanes it excuses one.

## Every run

All at 23810d7 with the seed 1, on 20 cores of a host that had other work. Builds ran beside them.

| Plan or job | Faults | Operations | Violations | Slowest error |
|---|---|---|---|---|
| `envelopes`, beside `strained` | 13 | 0.71 million | 0 | 3.56 s |
| `strained`, which **failed** | 76 | 24.4 million | 49 false ones, and no other | 4.00 s |
| `piles-at-256`, to try the new client, beside `strained` | 14 | 0.96 million | 0 | 3.55 s |
| The first four jobs of `piles` | 56 | 6.8 million | 0 | 3.57 s |
| The other three, which were added afterwards, and **failed** | 42 | 3.4 million | **8** of `stall` | 3.57 s |
