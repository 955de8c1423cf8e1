# Connections between ranks

**Decision.** Two ranks of different machines that wait for each other's messages get a TCP connection of their own. It only ever succeeds, and any doubt goes through the agents.
This gives up the rule that [ranks never hold a socket](lending-cores.md). [The architecture](../docs/data-path.md#direct-connections) describes what was built.

## The problem

With a rank on every core, 16 B between machines took twice Open MPI's time, and a stencil step up to three times. Lending cores had reached its floor: the two switches between rank and agent cost 5.5 us,
and one core made every socket call of its machine. Open MPI makes them on all cores at once.

## Measurements

Medians and ranges of three alternating runs on a quiet 32-core EPYC virtual machine, through `bench/compare`. "Agents" is the same build with `ORRERY_DIRECT_CONNECTIONS=off`. The stencil uses `send_buffered`.

| us | Agents | Direct | Open MPI |
|---|---|---|---|
| 16 B one way, `send_buffered` | 16.3 (14.0 to 16.6) | 9.5 (7.6 to 9.8) | 8.6 (6.9 to 9.0) |
| The same by `send` | 27 (23 to 33) | 19 (16 to 19) | |
| Stencil at 3x8, 512 B | 482 (437 to 487) | 219 (213 to 231) | 166 (162 to 168) |
| 8 KB | 778 (765 to 893) | 489 (470 to 555) | 420 (418 to 506) |
| 64 KB | 1749 (1632 to 1913) | 719 (673 to 818) | 700 (696 to 701) |
| At 2x16, 512 B | | 176 (166 to 205) | 151 (148 to 159) |
| 64 KB | | 777 (759 to 862) | 728 (707 to 751) |
| Larkspur's full step, ms | 549 (545 to 549) | 552 (538 to 557) | |
| of which added | 82 (81 to 88) | 87 (82 to 90) | |
| Added to its short step, ms | 3.5 (3.1 to 3.9) | 3.3 (3.2 to 3.3) | |

A `send` takes twice as long because its acknowledgement is a packet of its own. In these runs each step of a collective still waited for one too.

Later runs came after collectives had ceased to wait for those acknowledgements, and had begun to share memory within a machine. The two were not timed apart. "Before" is 6beb3193.

| us | Before | Direct | Open MPI |
|---|---|---|---|
| Stencil at 3x8, 512 B | | 157 (148 to 171) | 179 (166 to 186) |
| The same by `send` | | 224 (207 to 280) | |
| 8 KB | | 421 (405 to 428) | 444 (438 to 450) |
| 64 KB | | 749 (675 to 773) | 722 (662 to 726) |
| At 2x16, 512 B | | 151 (116 to 164) | 136 (125 to 146) |
| Larkspur's full step, ms | 507 (497 to 555) | 508 (499 to 526) | |
| Its short step | 15.4 (14.8 to 15.6) | 14.4 (14.0 to 15.5) | |

**With spare cores, a connection made `send` slower:** 18 us (18 to 21) for 16 B, against 8.4 (8.2 to 10.1) through agents that poll. `send_buffered` took 9.3 against 8.7. So short awaited sends now stay with such an agent. That was not timed again.

Two more changes were argued from an alltoall of 64 KB blocks that never got onto its connections, and were not timed: long messages count for more towards asking, and a burst that is late at many peers halves the window only once.

## The choices

These were argued, and only the chosen side was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who drops the second copy of a repeated message | The receiver's agent, by a mark that it shares with the rank | The matcher. The copy would first pass the budgets, so at the cap it could be held back or picked for a receive, and a send whose receive was over would wait. |
| A message through the agents behind direct ones | What is unacknowledged is repeated in front of it | Holding it until the acknowledgement. That costs a round trip, and needs a second queue with its own cancels and errors. |
| A direct message behind one through the agents | It waits in the receiver's buffer, by its count | Staying off the connection until the receiver says so, as pair rings do. Between machines that word is a packet. |
| Fencing the socket | The agent seals the marks | A copy of the socket in the agent, to shut it down. It costs a descriptor for each pair, and doesn't tell what the rank had already read. |
| Who repeats | The sender's own threads, and its agent if they don't | The threads alone, which was built first. It [broke promise 5](bugs/progress/direct-message-waits-for-its-stopped-sender.md). |
| Waking a sleeper | The watchdog, through a one-shot epoll | A thread of its own, which was built first. A host with thousands of ranks is short of threads. |
| Bursts | Left to the agent past 32 sends without a wait | Batching in the rank. Something would have to flush for a rank that goes on to compute, which is what the agent is for. |

## What the tests showed

- **A return that waited for its fence came after stores.** At first every return of a peer waited for the count of its successful sends. A stopped sender's agent knows that only once its repeats are answered, so an atomic of the new life
  could land while the target still took the peer for lost: 16 of 4,000 seeds with stops. Now the receiver's agent works the count out from its own answers, and waits only if it was away itself.
- **A stop dropped messages that had arrived seconds before.** A rank that stopped before reading a lazy acknowledgement had that send failed and fenced. The contract allows it, but the agents had never done it. They now close a silent rank's connections after 0.5 s.
- The simulation's check of promise 5 counted on a stopped sender's agent to finish its sends. It was made to set a direct send apart while its sender was stopped. That hid a real breach, and has been undone.
- **A stopped sender held up messages that the receiver had declined for lack of room,** though their buffer-only sends had returned. The receiver now keeps such a record in its buffer, and tries again at each tick.
  They still waited for the sender after a reset, in a full socket, if the receiver made no room, or once 0.5 s of silence had closed the connection, until [the agent repeated them](bugs/progress/direct-message-waits-for-its-stopped-sender.md). On a busy host, eight messages of 120 KB still waited in 4 of 15 rounds, for a cause that was not found; under `strace` none did.
- New choices in the engine's fuzzer found an older flaw: a rank that scribbled on its counts could take the machine one envelope past its cap.

## Other sizes and layouts

A sweep found two cliffs. A message of over 128 KB went through the agents. And one of over 64 KB got a copy in the send pool, which a connection needs, only while less than 512 KB of the pool was in use, so most of a stencil's halos did too.
The limit is now 256 KB, as for an eager message, and a connected peer's messages may use a quarter of the pool. Two alternating runs on four cores of a busy host:

| us | Before | After | Open MPI |
|---|---|---|---|
| 256 KB one way by `send_buffered` (the limit) | 301, 304 | 189, 179 | 158, 163 |
| The same by `send` | 312, 290 | 172, 193 | 149, 171 |
| Stencil at 2x2, 128 KB, by `send` (the pool) | 2630, 1981 | 776, 566 | 587, 564 |

These gaps were left, in three runs on the quiet 32-core machine. Their causes were not traced, except that local halos of 256 KB go through the agent.

| Stencil step, us | `send_buffered` | Through MPI | Open MPI |
|---|---|---|---|
| 4x4, 1 KB | 234, 398, 293 | 378, 325, 356 | 183, 168, 199 |
| 8x2, 1 KB | 635, 613, 834 | 830, 821, 803 | 211, 236, 226 |
| 4x4, 32 KB | 495, 489, 533 | 450, 436, 551 | 359, 318, 352 |
| 8x2, 32 KB | 910, 713, 929 | 801, 723, 997 | 386, 363, 419 |
| 4x4, 128 KB | 1349, 1271, 1524 | 1095, 1258, 1550 | 989, 1006, 992 |
| 8x2, 128 KB | 1325, 1878, 1681 | 1600, 1667, 1949 | 932, 1124, 1145 |
| 4x4, 256 KB | 3136, 4238, 4261 | 3006, 4511, 4382 | 1664, 1803, 2029 |
| 8x2, 256 KB | 3221, 3491, 4066 | 3680, 5319, 5582 | 1527, 2069, 2280 |

Three things were weighed and not built:

- **Polling without epoll.** A bare ping-pong of 64 B took 7.9 us one way with the library's two nested epolls, 7.6 with `poll`, and 7.4 with `recv` alone.
- **Holding a `send`'s acknowledgement for a reply that is expected.** That would halve its round trip. But a wrong forecast leaves the sender waiting for a timer, which promise 4 forbids.
- **Messages of up to 1 MB,** which take 2.5 times Open MPI's time through the agents. A halo would wait behind their bytes, and each connection would need buffers of that size.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Direct connections

Once an endpoint has sent 32 messages to one of another machine, or fewer long ones, the two agents dial a TCP connection, prove the secret, and hand it to the pair. The endpoints write and poll it themselves, for messages of up to 512 KB.

A **burst** is the sends between two waits. If an endpoint's bursts have ended in a wait at once, it writes only the first short message to each peer, and **holds** the others, to write them together when it waits or tests.
It also holds what its congestion window has no room for. If it goes to compute instead, with or without tests, it holds none until prompt bursts would have made up for the delay. The progress thread writes what is left.
A long burst that isn't held is left to the agent, which batches it, and an endpoint that keeps making those asks for no connection.

An agent with a core of its own also keeps each `send` of up to 8 KB.
An endpoint has at most 32, and one is closed after 10 s without a message. There are none on a link of over 4 ms or an emulated one, between jobs, in a trace, or if `ORRERY_PROTOCOL` is set.

**A connection only ever succeeds.** The sender keeps each message, in its send pool or a collective's buffer, until the receiver acknowledges it: at once for a `send`, and otherwise with a reply or within 8 ms. On any doubt, it **repeats** what it keeps as ordinary sends.
The pair's messages are counted, and the receiver and its agent take each one by a compare-and-swap on a **mark** in their shared memory. So just one copy is delivered, even if the receiver is stopped.

| If | Then |
|---|---|
| A message has to go through the agent | What is kept is repeated in front of it. The next direct message waits for it at the receiver. |
| A message is synchronous | The receiver takes it only into a waiting receive, so the acknowledgement proves the match. If none comes in 0.2 ms, it declines. |
| A waiting sender has no answer in 0.5 ms, or more while the link carries a long message, or the receiver declines, lacks room or has closed the context | The sender repeats, and uses the agent for a while that doubles each time. |
| Nothing is acknowledged for 24 ms, or the connection is reset or damages a byte | The sender repeats, and the connection is closed. The pair asks for another later. |
| The sender has kept a message for 20 to 30 ms, as when it is stopped | Its agent, which sees what is kept, closes the connection and repeats in its place. |
| An endpoint leaves, dies or is silent for 0.5 s, or a budget runs short | Its agent seals the marks, and tells the other agent how much was taken. Those sends succeed, and the rest end as any others. |
| A sender loses its peer without that word | A second mark says which sends have succeeded. The receiver's agent gets that count, and drops all later messages, before it reports the return. |
| The receiver computes or sleeps | Its progress thread looks at each tick while a connection is busy. Later, and for a sleeping thread, the watchdog passes the next arrival on. |

### Short cuts

The agents grant [pair rings and direct connections](../docs/data-path.md), and take them back.

- A pair's messages are counted on both ways. A receiver takes one from a short cut only once it has had all before it.
- What a direct connection leaves unacknowledged is repeated through the agents, which carry out each count only once.
- A read that its owner answers has no count. It changes nothing, so the reader may repeat it through the agents, and drops a late answer by its serial.
- A direct connection's records are always checksummed, from its id and both incarnations.
