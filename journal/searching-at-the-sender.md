# Searching at the sender

At the cap on envelopes, a held sender used to [show its whole line](matching-past-the-cap.md) to the receiver, and to start over for each new receive that might want
something that had gone back. The fault job `piles-with-long-lines` has thousands of messages in each line at a cap of 16, and 4,299 of its 373,273 transfers were late, the worst by a factor of 3.3.

## Where the time went

A test in the simulation takes ten messages from the far end of a held line, one at a time, over a round trip of 20 ms. The bound of promise 5 is 90 ms there.

| Messages in the line | Showing: time for each | Bytes for each | Searching (3ad4302): time | Bytes |
|---:|---:|---:|---:|---:|
| 100 | 61 ms | 3,514 | 21 ms | 86 |
| 5,000 | 101 ms | 200,000 | 21 ms | 86 |
| 50,000 | 171 ms | 2,000,000 | 21 ms | 86 |

Each envelope that was shown also cost a verdict, a report to the rank, a command and a decision. A message at the end of the line waited for all of that, whatever its context.

## Options

| | Why not, or what it costs |
|---|---|
| A better summary of what went back | Not built. It spares a start-over only for a receive that wants none of the line. The job's receives mostly do want one. |
| A line for each context | Not built. It helps the traffic beside a pile, but not the receives that pick at it. |
| A filter that comes with each start-over | Not built. Each new receive would cost two round trips, and a receive for any tag would still draw the whole line. |
| The sender makes the match | Not built. Several machines could satisfy one wildcard, and a cancel would need a round trip. |
| **The sender picks, and the receiver still matches** (3ad4302) | Chosen. It takes two new frames and about 290 more lines, although the bit masks and the pacing of a shown line are gone. |

The first design turned this down because it seemed to need a second matching engine and a protocol for wildcards. Both guesses were wrong. The sender keeps the patterns, called wants, in the matcher's own
`PostedQueue`. And its pick is only an offer, which goes back if the receive has ended meanwhile. So a want is never withdrawn. A stale one costs one offer at most, and a start-over clears them all.

## What keeps the order

A receive may take an offer only after the sender has said that its search covers that receive. A search begins when no offer is under way, so every message is in its place, and it goes from the oldest.
The rest follows from one rule: **while a receive waits, its want is not used up.** An offer uses up the oldest want that accepts it, and the matcher gives it to the oldest receive that does. Two cases would break the rule:

- **A send that is abandoned after it was picked.** So a want is used up only when the envelope is written.
- **A message of a lost sender,** which no receive may take, but which a wildcard's want accepts. Each hold begins by excluding the lost senders. If one is lost later and its message is offered, the line starts over.

A line that is invited to start over first runs one search. Otherwise a rank that keeps making room would never have the far end searched.
With more than 4,096 receives or 32 tag masks, the sender offers everything, as before. That bounds what one rank can make another machine's agent hold and compute.

## Results

| `piles-with-long-lines`, on 8 cores | Transfers judged | Late | Worst, over its bound |
|---|---:|---:|---:|
| Showing | 373,273 | 4,299 | 3.28 |
| Searching | 804,033 | 20 | 1.28 |
| Searching, beside two other jobs, and profiled for 9 s | 823,223 | 70 | 1.64 |

No run had a wrong answer. In 58,000 seeds of the simulation, none had a wrong order, and none a late transfer at the cap.

**Not solved.** The late ones come in clusters, and the worst of the first run came as the job began to sweep up its piles. In a profile of this job and `piles-at-16`, `Outbox::skip_unwanted` has 35% of the agents' samples.
It follows a linked list of whole operations, and a want that no message fits takes it to the end of the line, in one round of the agent. Each start-over repeats that for all wants.
A compact array of each line's contexts and tags, or an index like the one of the unexpected queue, is the next thing to try.
