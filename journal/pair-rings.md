# Rings between the ranks of one machine

**The problem.** With a rank on every core, 16 B between two ranks of a machine took 25 us, and one pair passed 0.2 million messages a second. Open MPI took 0.26 us, and passed 5.9 million.
Every message crossed the agent, so a machine's total rate could not grow with its ranks.

[An earlier direct path](a-direct-path-between-ranks.md) gained nothing, because the agent still matched. This page supersedes it, now that [the rank does](matching-in-the-rank.md).
[The architecture](../docs/data-path.md#pair-rings) describes what was built.

## The choices

The ring, its seal and the broker come from a74790d. These choices differ from it, and were argued, not measured.

| Question | a74790d | Now | Why |
|---|---|---|---|
| Order across the two ways | A sequence number in each command, frame and arrival | Sender and broker both count the pair's commands, and a notice reopens the ring | No frame changes. A message that is refused, recalled or picked at the cap can neither open the ring early nor keep it shut. |
| A full ring | Sends queue in the sender | It waits for 30 us, and then goes through the agent | A second queue needs its own cancels, status and errors, and a stopped receiver would hold small sends. |
| Long messages | The receiver reads the sender's memory | Two copies up to 128 KB, and the agent above that | That read [can hang](bugs/memory/direct-read-hangs-in-a-stopped-neighbours-slow-page.md). |
| Waking | An eventfd for each pair, and a fence and a look at the receiver's state for each message | A mark in the word that the sender exchanges anyway, and then a command to the agent | A pair needs no descriptor, and there is one way to wake a rank. The first message after 40 ms of rest pays the agent's latency. |
| Polling | Every ring | Those used in the last 40 ms | A probe, a cancel, news of a loss and a collective still look at all, as they must see every send that has succeeded. |
| A receiver that keeps too much | The ring is shut, with a limit on what may still follow | Its room is not given back | That needs no state, and bounds a scribbler too. |

A record takes 256 B at least, so that a ring's size also bounds its envelopes. With 64 B, rings of 2 MB for each of 128 ranks could hold twice the machine's cap.

## Measurements

These are from four cores of a shared EPYC virtual machine at a load of 80 to 100, so only figures in one row can be compared. Each is the median of three alternating runs of `bench/compare`, with `send`,
and Open MPI's is in brackets. The first row is of one run, from before the rank matched.

| | 16 B, us | 16 KB | 64 KB | One pair, M/s | Two pairs |
|---|---|---|---|---|---|
| Through the agent | 25 (0.26) | 34 (9.1) | 61 (26) | 0.2 (5.9) | 1.1 (7.4) |
| Rings, and a waiter that yields at once | 0.84 (0.51) | 7.6 (8.3) | 18 (24) | 5.8 (6.2) | 6.7 (7.2) |
| The waiter lends its core after 2 us | 7.9 (0.60) | 15 (11) | 30 (28) | 4.2 (3.7) | 7.4 (7.2) |
| and wake-ups don't count as the agent's traffic | 6.7 (0.59) | 13 (9.2) | 29 (26) | 3.3 (6.8) | 7.0 (6.7) |
| **and it keeps its core for 50 us while rings carry all its traffic** | **0.49** (0.56) | **8.1** (8.1) | **12** (19) | **6.0** (9.8) | **6.6** (7.8) |
| The same through MPI | 1.2 | 8.7 | 13 | 1.6 | 1.7 |

**Lending made the rings ten times slower.** A lender hears of a message through the agent, some microseconds late. Its partner then waits long enough to lend too. The first guess was that the wake-ups
kept the agent polling, and leaving them out of its count changed next to nothing: it gives up only after 2 ms of polling in vain, and loans this short hardly add to that.

On a quiet 32-core EPYC virtual machine, three alternating runs gave these medians and ranges. "Before" is ab976046. Sizes of 16 B and the stencil use `send_buffered`.

| | Before | Rings | Open MPI |
|---|---|---|---|
| 16 B one way, us | | 0.44 (0.25 to 0.44) | 0.26 (0.20 to 0.49) |
| 16 KB | | 5.3 (4.9 to 8.1) | 6.6 (5.6 to 7.2) |
| 64 KB | | 12.8 (12.2 to 13.3) | 17.7 (14.9 to 17.9) |
| 1 MB, which takes no ring | | 393 (378 to 405) | 220 (218 to 241) |
| 4 pairs, M/s | | 19.7 (13.5 to 20.8) | 14.0 (13.3 to 22.1) |
| 16 pairs | | 48.0 (47.9 to 49.1) | 46.8 (45.0 to 54.4) |
| 4 pairs of threads | | 3.0 (2.9 to 3.2) | 0.5 (0.4 to 0.7) |
| Stencil of 512 B at 3x8, us | 472 (429 to 484) | 432 (424 to 459) | 154 (146 to 176) |
| Full Larkspur step, ms | 500 (492 to 502) | 503 (503 to 506) | |
| of which added | 83 (81 to 89) | 83 (82 to 89) | |
| Added to the short step, ms | 3.6 (3.5 to 3.8) | 3.7 (3.7 to 3.9) | |

**The rate only draws level with the peer's.** The profile is flat, and the ring's own code is about a tenth of it. The rest is the library's general path, where a message takes the session's lock several times. Through MPI, each message also takes allocations and a mutex.
The threads of one endpoint share that lock, so their rates don't add up.

## What the tests showed

- Two of the six planted bugs, the ignored death and the skipped seal, at first seemed to be caught. Those seeds failed for other reasons. No check had asked whether a send's receiver was already dead or lost, and now one does.
  A planted bug counts as caught only if its seed passes without it.
- A buffer-only send took the ring although its budget was used up, where the documents promise `try_again`. It now asks the budget first.
- The test that stops both ends in turn hung twice by its own fault: it stopped one end while the other still needed that to get ready.

## Later repairs

| Problem | Change | Evidence |
|---|---|---|
| Where the kernel places the ranks, a waiter slept after 2 us, and each message woke it through the agent. | It polls for 50 us while rings carry all its traffic. A wait in vain ends that for 35 messages, as the two may share a core. | 16 B took 0.4 us instead of 48, in one run each on a busy host. |
| A sender that never paused stayed on the agent's way once its ring had overflowed. | After 256 such messages, and after each doubling, it waits for the agent to catch up, unless the receiver has left the ring unread. | Only a test of the schedule. The gain is not measured. |
| Grown rings were never taken back, so later pairs stayed small. | A refused growth has the receiver close its largest grown ring that has been idle for 2 s. | `PairRings.AnIdleRingMakesRoomForABusyOne` |
| A loop of barriers sometimes took 30 us for each instead of 3.5. | The rings are armed only for a task that its thread has left. | Six runs of eight ranks took 2.8 to 5.4 us. |

Writing the count of messages that are with the agent into each record would spare that sender its wait. It was rejected, because such a send would succeed while an earlier one can still fail.

`agent-frozen-by-a-burst-of-peer-news` failed once on overloaded cores, and passed when it was next run. Its receiver makes no call, and so the rings do little there. Read from the code, the first news of a loss has the matcher index a million
waiting receives under the session's lock, and the timed send waits for that lock. That has since been [measured and bounded](bugs/matching/message-is-late-beside-two-million-receives.md).

[The path of a small message](the-path-of-a-small-message.md) and [long messages](long-messages-through-rings.md) have pages of their own.

## Open

- The agent's shortcut for local messages stays, since sends to oneself, a pair's first messages and overflows still take it.
- The engine's fuzzer makes `pair` commands, but its host grants no ring.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Pair rings

Once an endpoint has sent 16 messages to one of its machine, or to itself, the agent's `PairBroker` gives the two a ring that only they map. A message of up to a quarter of the ring is copied in,
and its send has succeeded. The receiver gives it to its matcher. A ring grows with its traffic to 512 KB, within [the receiver's budgets](pair-rings.md#their-memory). One that has grown, and is idle for 2 s, gives way to a busy pair's.

**A ring only ever succeeds.** All else goes through the agent, which has the queues and the errors: a send with a protocol of its own, an [offer](offers-in-rings.md#the-design-in-detail) that is not accepted, and a send that finds the ring
full for as long as it takes to fill, or for 1 ms if its receiver is in the library. No rings are made while a trace is recorded, if `ORRERY_PROTOCOL` is set, where descriptors are short, or for a receiver that has yet to take many earlier ones.

| To hold | The rings do this |
|---|---|
| Order | After a message through the agent, the sender stays off its ring until the receiver has got that one. The receiver reads the ring before each such message. A sender that never pauses waits for that now and then. |
| No success for a dead receiver | The sender reads the word that the kernel marks when the receiver begins to die. |
| No message after the news of a loss | The receiver first **seals** the ring, with a compare-and-swap on the word of the next record. So each message has either been read, or goes to the agent. |
| Progress while the receiver computes | Its progress thread looks at each tick while a ring is busy. |
| No cost for idle pairs | After 40 ms a ring is **armed** by a mark in that word, and is no longer polled. A sender that finds the mark wakes the receiver through the agent. A thread that sleeps or lends its core arms the rings too. |
| A stop or a scribble harms nobody else | Nothing is locked. Each side keeps its own position, and a damaged ring is dropped. |

### Their memory

The [rings](../docs/data-path.md#pair-rings) to one endpoint hold 2 MB at most, or a quarter of its budget if that is less. The cap on envelopes limits them too, to 1 MB at 128 ranks a machine.
A ring takes up to a quarter more memory than it holds, and a page. Twice its capacity is set aside in both budgets, at 256 B for an envelope. The agent takes the rings back when either budget runs short.
An endpoint's [direct connections](../docs/data-path.md#direct-connections) together count as one ring of 256 KB. Each has two buffers of about 512 KB, which take memory only as far as they are used.
