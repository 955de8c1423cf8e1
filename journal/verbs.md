# Moving slices with a real card

**The problem.** Clusters that run Larkspur have RDMA, and the step needs 32 Gbit/s. Orrery had TCP and [an emulated card](a-strict-card.md). No real card was at hand,
so all of this ran on Soft-RoCE in an emulated guest. That shows what is right, and **every choice below was argued, not timed.**

## Who moves the bytes

| | For | Against |
|---|---|---|
| The source writes, with a memory window for each slice | One trip less. The emulated card does this. | A slice lies in up to five registrations, and a window in one. Each must be bound before the fetch leaves, and invalidated before any error. Not every card has windows. A source that was paused can write at any time. |
| Sends, into receives that lie in the target's pages | No remote key at all. | The target must post each before it comes, so that is the same extra trip. A send can't be cut as the target likes. |
| **The target reads** | No key ever allows a write. Only reads that this agent has posted can store, and destroying the queue pair ends them. | An offer before the read, and a receipt and trailer after it: two more trips of the card for a slice, which other lanes overlap. |

So the core's remote keys, late openings and late revocations serve only the emulated card. They would go if no network that writes is ever added.

## Where it plugs in

A backend with its own queues would have repeated what lanes do about slow pages, pauses, checksums, guarded writes and reconnection. So a queue pair is a kind of lane.
It is dialled over TCP, which proves the secret and carries the two addresses. librdmacm's own connections would have needed a second port and a second handshake, and
it is used only to find the port under an address. Notes travel on the queue pair, since TCP would cost two system calls at each end for every 256 KB.

## Promise 3

- **A card stores for a paused agent,** but only the eight reads that a lane has posted. Closing a lane destroys its queue pair before any of its slices is given up. A lane that is in a turn is stranded until it has done that.
- **A killed agent closes its files in no useful order.** A rank could have seen its socket end, and reported `agent_lost`, while the queue pair lived. So it waits for an exiting agent's end.
- **A card serves a dead rank's pages, or a paused agent's.** So the trailer leaves only after the last receipt, and says whether the rank still lives.
- **A broken queue pair** costs the connection, as a broken TCP lane does, and every slice is fetched again.

## A card that dies alone

With only RoCE's packets dropped, leases went on, and errors took 15.3 s, the limit for lanes that bring nothing. So lanes that have made offers and never had a receipt now count as a black hole, and knocks, which go by TCP, don't refute that. Errors then took 4.0 s.
No queue pair failed in that run either: Soft-RoCE takes seven retries to mean no end, so there are six.

## Pinning

The agent can pin only what it maps, which is the arenas. Pinning other memory needs the rank to share the protection domain and to watch for unmapping, or a card that pages on demand. So it is staged, eight pieces of 256 KB at a time.

A key pins nothing by itself. The lane that first needs a megabyte of it does that, off the engine's lock, so exposing a sparse region costs nothing. Pins that are given up go before the next is made, or in a millisecond of each tick.

A program's own `MADV_REMOVE` leaves the card with old pages. The checksum is of the agent's view, so it differs, and after two breaks the lanes copy and drop those pins. Without checksums nothing notices.

## What was seen

- An agent that spoiled the key of every 40th offer broke its queue pairs, and failed no transfer. One that ignored freed pages failed `aimed-faults-unchecked` with wrong bytes.
- The plan `cards` overloads a guest of two cores. Its job `processes` had 158 transfers that stalled for a second there, and 63 on TCP, with about 5,500 late on either. On four cores it had no stall.

## What stands in the way

- Small messages and reads still have TCP's latency. The control stream was left there.
- With checksums, each end reads every byte once, and a region is copied before it is read.
- A lane has one slice under way, so short slices pay the card's trips one after another.
- Lanes sleep on a completion channel, and never poll.
- Queue pairs are destroyed under the engine's lock, up to 16 for a machine. On a real card that may take a millisecond each.
- Packets have traffic class 0, so a fabric that is lossless for another class must map it.
- The code for InfiniBand, as against RoCE, has never run.
