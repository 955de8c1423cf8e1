# The copy queue

**Standing.** It supersedes holdups, as described in [their page](bugs/memory/slow-page-of-one-rank-kills-the-agent.md) and those that link to it.

## The problem

Any page of a rank may take seconds to come in, and the engine's thread must not wait for it. `Host::read` and `Host::write` were synchronous, so the engine
handed each copy to a porter and waited. After 2 ms it went on without, and that rank was *held up*: a special state that 48 files knew of.
The hand-over cost a small read 7.6 system calls and 2.2 context switches, where 1.5 and 0.15 had sufficed before. With porters undone in a trial build, the full Larkspur step took 545 ms instead of 825.

## The options

| Option | Full step, checksum off | Verdict |
|---|---|---|
| Porters | 825 ms | |
| One porter trip for all reads that arrive together | 583 ms | Keeps holdups, and doesn't help a lone read. |
| The engine's thread copies, and parks the engine's stack for another thread | 548 ms | Switches stacks, on x86-64 only, and keeps holdups. |
| The engine queues the copy, and hears of its end | see below | Chosen. A stuck copy is only a slow one. |

The first three are means of five runs of prototypes, on two 32-core hosts.

## The design, and why

**The queue is in the core, and the host only executes batches.** The first sketch had the host implement `read`, `write`, `update` and `cancel`. The agent, the simulation and the fuzzer
would each have had a queue of their own, with its fairness and its cancelling, and the simulation would not have tested the real one.

**Lines take turns, where the sketch had first come, first served.** With 400 slow writes of one origin queued, another's read would have waited for all of them. For the same reason a batch has
at most 16 copies, and one copy after a slow batch.

**A batch holds remote reads of any origins, or other copies for one peer.** The first version let an origin's reads and stores share a batch. A stuck read then kept that origin's loss from the rank, because
the stores behind it counted as begun. `FarAccessesAndFaults.TheOriginDies` showed that.

**The origin bounds what waits at the target.** An access that is acknowledged but not answered counts against a window of 64 KB for its two endpoints. Refusing with `try_again`, as before,
costs a round trip for each slow page, which had needed the `Rota` and the `WaitingRoom` to mend. A window over all unanswered accesses would have had to grow with the link. This one need not, as the route's window covers the flight.
At first the last answer of a window let all waiting accesses go, most of which then found it full again. That was quadratic: 100,000 local reads took over 60 s under AddressSanitizer. Now each access that ends lets two go.

**A fetch that waits for a slow page gives its window back.** The source says `comes_late`, and refuses that machine's further fetches from that rank until the page has come. Otherwise two stuck ranks fill the
window that their neighbours need. A refusal doesn't wait for a copy that has begun: at first it did, and the seed 3135 of `--holdups --piles` showed a receive waiting for the page of a dead sender.

**A message of over 8 KB is a trial.** A buffer that has gone bad must take no message, so the message stays in its queue until its copy has ended. Three ways were weighed, by argument only:

- Taking the context's other receives out of matching, as holdups did, costs their number at every such message.
- Matching at once, and failing both ends if the buffer is bad, needs no trial for arrivals. But it gives up a guarantee, and messages that are confirmed already still need one. It is used for what can't be kept: synchronous sends, and past the budgets.
- Chosen: the receive stays in its queue, marked. A receive and a message match only if each is the oldest that the other could have, so exactly those wait that depend on the trial. Trials with different tags or sources run side by side.

That costs such a message one more copy inside the agent, and messages for one pattern are copied one at a time. At the cap on envelopes, a pick whose receive is blocked goes back, which costs a round trip.
While the simulation made every message of some ranks a trial, 1 of 3,000 seeds of `--piles` had a late transfer. With that lasting 5 ms at a time, none of 8,000 had.

**A long payload is kept in one piece, and the queue writes it from there.** At first it went into the store's cells of 64 B and out again, into a buffer that was allocated for each copy.
Three ranks of one machine sent each other eight messages at a time between allocations, 2,000 times, on four cores of a busy host. These are three runs each, in ms, and the last two columns alternated:

| Message | With porters | Cells and a new buffer | One piece, from a `BufferCache` |
|---|---|---|---|
| 12,000 B | 252, 300, 295 | 407, 436, 331 | 231, 238, 253 |
| 64 KB | 475, 1,335, 428 | 3,666, 1,307, 1,145 | 2,355, 407, 608 |
| 12,000 B, ordinary memory | 2,063, 2,048, 1,987 | 489, 592, 444 | 402, 360, 532 |

**A lane that is closed in mid-copy strands its slice.** The transfer keeps its request or region until the host releases the slice. So no completion has to be checked against the memory that is in use.
At first the sender of a failed receive waited for that too. The seed 501396 of `--holdups` showed its error 5 s late after the receiver had left, and it now gets its answer at once.

## What stayed

News of a peer whose store has begun still waits for it, with all that must follow that news. `WithheldReports` has the rules of the `Holdback`, but only while such news waits.
`try_again` remains for fetches: from a rank with a stranded lane or a late copy, and for want of lanes.

The `Rota`, the `WaitingRoom`, `LateReads`, postponed receives, commands that wait in their ring, and retries of accesses are gone.

## Planted bugs

Each was planted alone, and met 250 seeds each of `--holdups`, `--holdups --leavers` and `--piles`, and the scripted tests of slow pages.

| Bug | Seeds that fail | Scripted tests that fail |
|---|---:|---:|
| Queued accesses outlast their origin's loss | 12 | 4 |
| News doesn't wait for a batch of stores | 38 | 11 |
| A closed lane's target is let go at once | 64 | 5 |
| The same for its source | 12 | 0 |
| A trial blocks only its own receive | 101 | 0 |
| Picks stay trusted after a blocked receive's has gone back | 2 | 0 |
| A roster names a target with a store in flight | 0 | 3 |
| An atomic whose word was busy is retried after its origin's loss | 0 | none at first, and now 2 |

## What the simulation had to learn

A quarter of all batches now end a little late, so that any event can come while one is in flight. Four checks had assumed that only stuck copies do:

- An operation that a stop or a death has doomed may end after its peer's return has been reported. That error is no news of the end of a later write.
- An acknowledgement can be overtaken by news that is withheld, just as by news that lies unread in the ring. It used to wait in the ring instead.
- A leave no longer waits in the ring. A failed store may thus land in a leaver that its origin has been told is back, though always before the leave ends.
- Such a leave's failure is judged by the time at which its peer was given up.

## What messages of 8 to 64 KB cost

Between two allocations on one machine, 895818f copied such a message twice. It now goes through the send pool, the stream, the store of kept payloads and the queue's buffer, which makes five copies.
Three ranks each sent 16,000 of 64 KB to the next, eight at a time, on four cores of a busy host. Three runs alternated.

| | ms |
|---|---|
| 895818f | 507, 543, 510 |
| The copy queue | 1,519, 1,442, 1,395 |
| That, with the store's whole cells copied by a constant length | 1,293, 1,228, 1,234 |

The compiler had copied those cells eight bytes at a time. The rest of the gap is open. In ordinary memory the same traffic is quicker than it was, 129 ms against 196 in one shorter run, and so is one such message at a time.
A trial could skip the store until its copy fails or its sender is lost. That was not tried.
