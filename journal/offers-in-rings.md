# Offers in pair rings

**Decision.** A synchronous or long message to a neighbour is offered in the ring within its post, and goes through the agent unless a waiting receive accepts it. An endpoint also gets a ring to itself.
[The data path](offers-in-rings.md#the-design-in-detail) has the rules, and [brief loans](brief-loans.md#measurements) the figures.

## The problem

`MPI_Ssend` of 8 B between neighbours took 15 to 30 times Open MPI's time, and a message to oneself 40 times. 300 KB needed three turns of the agent beside its chunks.
[An earlier attempt](mpi-calls-that-are-still-slow.md#offers-in-the-pair-ring) let a send succeed whose receive's buffer then refused the copy, and a pair that had once used the agent stayed there.

## The options

| Option | Why not |
|---|---|
| An ordinary message, and a receipt at its match | Argued. A drop, a cancel, a closed context and a discarded message would each need a second abort path. It is the only one that would help a receiver that probes. |
| An offer that outlasts its post | Argued. The agent would have to see it, to finish it for a stopped sender. |
| A long offer that is accepted first, and then comes in chunks | Argued. If the sender gives up, the receive has been written to, and could yet be cancelled or take a shorter message. |
| **An offer that ends with its post, and whose bytes are all in shared memory first** | Chosen. Nothing is left to abort. The two copies of a long message don't overlap. |

The receiver looks at the buffer before its verdict, and writes to it only afterwards. A block of the pool is reused only once its reader has said so or has died, since a stopped one may wake in the midst of its copy.
At 1 MB an offer took 403 us against 349 in chunks, so offers end at 512 KB.

## Getting back

A ring is shut while a message of its pair is with the agent. So one failed offer sent the rest of a burst that way, and the two ends then finished so far apart that the next burst's first offer failed too.
A post now waits for a shut ring, and runs the engine meanwhile. The time counts only while the receiver is not in the library, which the sender reads in its channel.
With 64 `MPI_Issend` of 8 B in flight each way, that took each from 8.5 us to 1.5, and 40 KB from 158 to 36, as the best of two runs on a busy host.

## Left

- A receiver that probes before it receives declines every offer.
- Every byte is copied twice. Open MPI reads the sender's memory once, which [a rank here may not](reading-a-neighbours-region.md).

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Offers

A message of up to 512 KB that is synchronous, or too long for its ring, needs its receive. Its post **offers** it in the ring, and waits about as long as the agent would take, or longer while the receiver is in the library. A thread of the receiver accepts it if a receive is waiting whose buffer is writable and in memory.
One compare-and-swap decides between that and the sender's withdrawal, before any byte of the buffer changes. So the send has either succeeded within its post, or goes through the agent as if nothing had happened.

Over 8 KB, the bytes lie in the sender's pool, which the receiver maps, until the receiver has copied them. A pair whose last offer failed asks before it makes that copy, and tries ever more seldom.
A collective makes no offer, and a thread that [overlaps](brief-loans.md#the-design-in-detail) only a short one, to a receiver that is in the library. A long message to oneself is copied straight into a waiting receive.
