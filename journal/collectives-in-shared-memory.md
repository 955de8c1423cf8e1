# Collectives in shared memory

**The problem.** Through the agent, a barrier of eight ranks on one machine took 25 us, against Open MPI's 1.5. The guess was that [pair rings](pair-rings.md) would close that gap by themselves. They did not.
With them, on a quiet 32-core EPYC virtual machine, the barrier took 4.3 to 5.3 us, and an alltoall of 8 B 8.3 to 9.0 against 2.9. On four loaded cores, an allreduce of 1 MB still took 3.2 ms against 0.39.

**The floor.** A cache line takes 0.2 to 0.4 us from one of these cores to another. A barrier needs one store that takes its line back and one load of each other member's, which can overlap: about 0.8 us.
A ring can't get there. Each send ends in an atomic exchange, so the misses of seven sends follow one another, and each message also has a request and a match. The profile was flat.

[docs/collectives.md](collectives-in-shared-memory.md#within-a-machine) says what was built. Unless a figure is given, a choice was argued and not measured.

## Long messages

| Option | |
|---|---|
| Pieces that fit a ring | At 16 ranks a ring takes 32 KB, a full one sends the rest through the agent, and a broadcast copies once for each receiver. |
| The receiver reads the sender's buffer | It [can hang](bugs/memory/direct-read-hangs-in-a-stopped-neighbours-slow-page.md). |
| One file for each group, which all can write | A stray store of one rank would change what two others send each other. |
| **The sender copies into its send pool, which its neighbours map for reading** | Chosen. No schedule changes, and a message that gets no room is an ordinary one. |
| The same, with reductions straight from there | It saves only a pass over bytes that are in the cache by then. Not built. |
| The same, without a receipt | A block could then leak whenever its message is dropped. The price of the receipt is that a short broadcast can't be staged. |

By itself, on four loaded cores, staging took the 1 MB allreduce from 3,195 to 354 us, the 1 MB broadcast from 1,412 to 94, and the 64 KB alltoall from 93 to 42.
On the quiet machine, limits of 1, 4 and 8 KB for the shortest staged message made no clear difference, nor did pieces of 32 to 128 KB.

## Short collectives

The hard part was not the segment, but agreeing on when it is in use. Members make and drop equal groups at different times, so they have no count of collectives in common.

| Question | Answer | Rejected |
|---|---|---|
| When do all set it up? | After a collective in whose messages somebody has asked. Each receiver passes that bit on. | When the group is made: that is no collective. At the 16th call: the counts differ. |
| What if one member drops the group? | Its region stays, and is found again. It is taken back only when another group wants one, and the others see that before they have done anything. | A protocol for closing, which a member that computes would hold up. |
| What if members disagree, and only some use the segment? | Every collective begins with an entry there. | Repeating the publications as messages after a while. |
| And a short broadcast, whose root waits for nobody? | It stays on messages. A member that has waited 5 ms probes for those. | A queue of broadcasts in the segment: a member that has withdrawn would miss one that has succeeded at its root. |
| Do sums change when it comes into use? | No. It groups the terms as the messages do. | A plain sum from left to right: the call at which the bits change would depend on timing. |

By itself, on four loaded cores, the segment took the barrier from 2.6 to 0.59 us, the 32 KB allreduce from 35 to 8.6, and the 1 KB alltoall from 5.2 to 1.6.

## Between machines

A step of up to 16 KB that goes into a direct connection is not waited for. One that goes to the agent still is, as it may not even have been read. That change was not timed by itself.
The fear was that a member which exits straight after a barrier would fail the others more often. Of 600 such jobs in four layouts, a barrier failed in 12, against 24 on a build from before segments and direct connections.

An alltoall of 1 KB in two levels took 120 us at 3x8 and 158 at 2x16, against 409 and 373 pairwise. Up to 8 KB it still gained, and at 16 KB it lost.

## Against the peers

`orrery bench collectives --steps 5` on the quiet machine with no spare core, at e4de4499. Cells are Orrery's time and the better peer's. They are **one run each,** and two for Orrery at 1x8, so differences of 30% mean little.

| | 1x8 | 3x8 | 2x16 |
|---|---|---|---|
| Barrier, us | 1.1 to 1.7 / 1.8 | 42 / 36 | 32 / 23 |
| Allreduce of 8 B, us | 1.5 to 1.6 / 2.1 | 52 / 35 | 33 / 23 |
| Of 32 KB, us | 38 to 41 / 51 | 213 / 214 | 239 / 194 |
| Of 1 MB, ms | 0.93 to 0.98 / 0.93 | 2.4 / 3.1 | 3.6 / 2.4 |
| Of 64 MB, ms | 55 to 61 / 83 | 200 / 238 | 210 / 213 |
| Broadcast of 8 B, us | 3.0 to 4.4 / 0.8 | 59 / 19 | 57 / 13 |
| Of 1 MB, ms | 0.35 to 0.40 / 0.66 | 1.5 / 1.8 | 1.6 / 1.6 |
| Of 64 MB, ms | 24 / 32 | 52 / 80 | 53 / 80 |
| Alltoall of 8 B, us | 1.9 / 3.4 | 49 / 77 | 55 / 75 |
| Of 1 KB, us | 7.2 to 8.2 / 9.7 | 99 / 257 | 120 / 270 |
| Of 64 KB, ms | 0.27 to 0.31 / 0.18 | 8.0 / 2.3 | 9.5 / 3.4 |
| Left of a 64 MB allreduce after 400 ms of compute, ms | 0.01 / 80 | 0.01 / 208 | 0.01 / 206 |

These were tried on the same build, in one run each of a plain loop of calls. The table above has none of them.

| Change | Effect | |
|---|---|---|
| Unbound ranks yield while they wait in a segment, where they spun for 20 us and slept | On eight cores a barrier went from 117 to 0.9 us at 1x8, from 500 to 135 at 1x32, and from 300 to 16 at 2x4. A wake-up took longer than the spin, so the ranks kept each other asleep. On a loaded host the gain did not show. | Taken. |
| Long messages ask for a direct connection sooner | An alltoall of 16 KB went from 3.7 to 1.5 ms at 3x8, and from 8.6 to 1.8 at 2x16. That of 64 KB took 9.9 and 10.9. | The connections now do that. |
| With that, 4 pairwise steps at a time | 16 KB took 1.0 and 1.4 ms, and 64 KB 3.8 and 6.0. | Taken. It costs more round trips on a long link, which was not timed. |
| Instead, a window of 4 MB and more patience on the connections | 64 KB took 4.1 and 5.8 ms. | Not taken. |
| Long reductions cross from scratch, or from the allocator's memory, or in 2 or 4 lanes | No clear gain, and 64 MB got slower with fewer lanes. | Not taken. |
| A member combines up to 1, 8 or 64 KB alone | 256 B took 3.8, 2.3 and 2.2 us, and 8 KB took 12, 11 and 16. | 8 KB stays. |

## What the tests found

- **A barrier succeeded that one member had not entered** (seed 2172 of the simulation, then). That member had called a barrier in place of a broadcast, found out, and failed. Its farewell ended the root's check of the broadcast with an error,
  which was excused, and the root then took the stale entry for one of its next barrier. With messages, the closed context had always stopped that. A failed check now fails any collective but another short broadcast.
- A member crashed as it withdrew a send that had succeeded at once, and so had no request.
- The planted bug that leaves a withdrawn block's stamp passed for 40 s of seeds, because no simulated member ever failed while another could still succeed. A member may now drop its collective just before it crashes.

## The design in detail

[The manual](../docs/collectives.md) keeps only the outline of this. The figures are those of wire version 18.

### Within a machine

After about 20 collectives, and one more for each member beyond 32, a group's members on one machine get a **segment**: each has a region of its send pool that only it can write, and the others read. Every collective but a short broadcast then begins with all
of them publishing their call there. Up to 64 KB of values go along, in a barrier, reduce, allreduce, reduce-scatter, allgather or alltoall, in a short scan, and in a gather or scatter that is short or on one machine, unless only some members know all the lengths. Those then need no message within the machine.
Sums are grouped in the same way with or without a segment. A machine with over 128 of a group's members has none, and an endpoint has one for at most 24 groups at a time.

Any other message of 8 KB to 4 MB within a machine is **staged**, except in a short broadcast. Its sender copies it into its pool, once for all receivers, and tells them where it lies.
