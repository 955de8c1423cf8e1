# Matching in the rank

**Decision.** Each rank matches its own messages, in private memory, and a progress thread does it while the rank is away. Ranks of one machine send to each other through rings of their own.
The agent's matcher is deleted. This replaces [the decision against a direct path](a-direct-path-between-ranks.md), and [the agent's placing of payloads](placing-small-payloads.md).

## The problem

Every message crossed the agent, even when both ranks were in the library and waiting. With a rank on every core, the agent first has to get one of those cores. So 16 B took 24 us
between two ranks of one machine, where Open MPI takes 0.3. Ordinary MPI programs are made of such messages.

A matcher that the rank and the agent both run was ruled out before any code was written. A rank can be stopped at any instruction, so it must hold no lock that another process needs.
The price of a private matcher is that a stopped rank matches nothing, which the contract allows.

## The choices

### A pair uses both ways, and one word keeps them in order

The plan was that a pair never mixes paths. Then the ring needs its own version of everything that the agent has: declined payloads, the cap on envelopes, large blocks on all cores, and every error.
Instead **the ring only ever succeeds, and any doubt goes through the agent.** The sender numbers the messages that take that way. The receiver writes the last number that it has seen into the pair's header,
or 0 if it has no room. The sender uses the ring only while that word equals its own last number. The receiver empties the ring before it takes such a message.

That one word gives the order, the backpressure, and the proof that the receiver has mapped the ring. It also heals itself: if a numbered message is cancelled and never arrives, the next one opens the ring again.

A full ring does not send messages through the agent, though that would be simpler still. A flood would then never catch up with its numbers, and would run at the agent's rate, an eighth of the ring's.
Such sends wait in the sender.

### A ring is ended with a seal

A send succeeds when its record is published. So a receiver that gives a ring up must know that no record will follow, and a flag can't tell it that: the sender may be stopped between reading the flag and publishing.
The sender publishes by exchanging the record's length word, and the receiver ends the ring with a compare-and-swap on the same word. The exchange also serves as the fence that waking the receiver needs.

### An offer needs no compare-and-swap

The plan had one decide between the sender's withdrawal and the receiver's copy. But an error already means "at most once, outcome unknown", so both may win. The receiver copies, and then checks that the offer's number is still there.

### The cap on envelopes got a second verdict

The agent used to see at once whether a receive waited for an envelope that found no room. Now it doesn't know, and it can't hold the stream up to ask, as the rank may be stopped.

| Option | Why not |
|---|---|
| Fail the receive with an error, which the contract allows | It would take back [what users had](matching-past-the-cap.md). |
| The rank lends the agent a copy of its receives | A receive that is cancelled meanwhile leaves a message in the rank ahead of older ones. |
| **The agent says `provisional`, and the matcher's decision follows** | Kept. The logic of holding is unchanged, only later. |

### An offer wakes its receiver only once the sender waits

The plan was that every rendezvous rings the receiver's doorbell unless it is polling. In a ping-pong the receiver is often between two calls, and each such miss would cost a system call and a wake-up on its core.
So the sender rings after 64 polls without an answer, or before it sleeps. If neither rank is in the library, the progress threads finish it within 10 ms. This was not measured against the plan. The agent does ring at once.

## What it gave

These are three alternating runs on a busy 32-core EPYC, of 4b6a452 and d870cac, with a rank on every core.

| | The agent matches | The rank matches | Open MPI |
|---|---|---|---|
| 8 B one way, us | about 24, on another day | 0.34, 0.54, 0.21 | 0.23, 0.28, 0.19 |
| 8 B messages of 8 ranks, M/s | | 16.8, 17.9, 16.4 | 21.5, 26.0, 22.6 |
| Short step, ms | 15.1, 15.5, 15.7 | 14.5, 15.3, 15.0 | |
| Its ratio | 1.45, 1.44, 1.40 | 1.38, 1.36, 1.32 | |
| Full step, ratio | 1.19, 1.20, 1.21 | 1.21, 1.21, 1.19 | |
| Dense step, ratio | 1.12, 1.15, 1.12 | 1.16, 1.31, 1.14 | |

**I expected the full step to gain 5 to 8 ms, and it gained nothing.** Matching 3,000 halos is little beside moving 72 MB. And work that the agent spread over all cores, or did on a spare one, now falls on each rank's own:
the slowest rank's posting went from 3 to 5 ms. That costs the dense setting about 0.02. [docs/results.md](../docs/results.md) has the final figures.

## What was tried against it

Commit c458673 has switches for most of these, and the next one removes them. Each cell is the median of three runs on the EPYC, or nine for the rate.

| | 8 ranks, M/s | Short step, ms | Full step, ms |
|---|---|---|---|
| **As it is** | 17.1 | 15.1 | 514 |
| No rings: the rank matches, but all goes through the agent | 2.2 | 15.1 | 520 |
| No offers | | 15.1 | |
| Offers of any size, so that the receiver's core copies every local block | | 14.9 | 518 |
| A plain store in place of the exchange, which breaks the seal | 16.2 | | |
| The receiver pauses before it polls again | 17.6 | | |

So rings decide the small benchmarks, and no step shows them. The limit of 2 MB on offers is not there for speed. A progress thread gets only part of one core, so a longer copy could miss its deadline.

**The rate misses Open MPI's, and I guessed wrong about why.** I blamed the exchange, then the session's lock, then calls between files. On a Xeon, a plain store gave 15%, no lock next to nothing more, and link-time optimisation nothing.
What helped was hashing a receive only when a message passes over it, and removing copies of structures that stalled on the stores which had just built them. What is left is spread thinly.
In ns for each message of a window of 64 on the Xeon, the sender takes 80 to 115 to post and 15 to 25 to drop its handle. The receiver takes 50 to 75 to post, 75 to 95 to wait and match, and 20 to 25 to drop.
That is two uncontended locks, a check of the buffer's page, and a request of 128 B on each side.

**16 KB is slower than the peers' only if the buffer never changes.** A benchmark that sends the same bytes again lets a single copy read them from the receiver's own cache. On the Xeon, in us one way:

| | New bytes each time | The same bytes |
|---|---|---|
| **Through the ring** | 4.4 | 3.7 |
| The reader fetches each 4 KB while the next is written (never committed) | 4.4 | 3.3 |
| Offered, and copied once | 5.8 | 2.9 |
| Open MPI | 4.6 | 2.4 |

The ring stays, since programs send new bytes, and since it lets the send finish without the receiver.

## What the checks found

The benchmarks verified every byte on the first run. The faults were at the edges, and [the simulation](what-the-simulation-found.md), [the fuzzers](what-fuzzing-found.md) and the fault plans found them.
The worst was older than this change. An agent that woke from a pause acknowledged sends to a rank that had died meanwhile, before it looked at the rank's exit. It now reads the same robust futex that the rings rely on.

**A flood's peak memory got worse.** The agent reads a million envelopes faster than a rank on a crowded host takes them, so they queue in the agent first, and the two peaks add up. That queue was one growing buffer,
which touched up to four times what it held: 122 B an envelope, where the agent's matcher took 57. In chunks it takes 104 to 109, still past the limit of 96.

**4,000 progress threads overloaded one host.** With 500 machines on 32 cores, `all-to-all` lost a live machine in its one run, where the agent's matcher took 10.3 s. Those ranks sleep in the library, and each had a second thread
that ticked and was rung beside it. Now a sleeping thread of the application takes the reports itself, and the progress thread sleeps too. Two runs then took 11.7 and 8.0 s, with 2.1 MB for a rank and 21 MB for an agent.
That is too few runs to call the loss gone. With 128 ranks on a machine, a rank took 2.7 MB and the agent 132 MB.
