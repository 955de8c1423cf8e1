# MPI's costs that grew with the square of the job

**The problem.** At 512 ranks, `MPI_Win_create` sent 51 MB and `MPI_Win_lock_all` 60. A blocking `MPI_Alltoallv` around a ring took 6 s at 256 ranks on four cores, and each `MPI_Comm_split` cost an agent a list of the members for each of its ranks.

## All locks

The call promises to hold every lock when it returns, so somebody has to ask every target. Only the kept option was built.

| Option | Outcome |
|---|---|
| Each lock at its first access, as Open MPI has it | It breaks the promise, and has deadlocked before. |
| One message from each caller to each machine | Still the square: 7.5 MB at 64x8, by arithmetic. |
| One global lock, which exclusive requests take too | Every exclusive request would cross the network, and fail with that lock's owner. |
| A lock that stays with its last holder | The first exclusive request at each target would have to ask all ranks, also those that are paused and hold nothing. |
| A broker that holds the locks in its own name | Its loss would release locks that live ranks still count on. |
| **A broker that takes them in the name of a batch** | Kept. Each target knows who may be in the batch, and asks those by itself if the broker's word is late. |

A batch never waits for a lock, so the rules against deadlocks and starvation stay where they were: if one lock is busy, the callers ask for themselves, at the old cost.
The members travel as 1,024 bits, whatever the window's size. Naming too many is safe, since a rank that holds nothing answers a recall at once.
A broker that loses a member lets those who wait begin again by themselves. They could meet the same cut, and have their error only after 7 s, so each tries its own paths once it has waited for half a second.
Failing them instead [gave bystanders an error](bugs/mpi/mpi-cut-at-the-broker-fails-a-bystanders-lock-all.md).

The price is a second round trip in the lock, which the unlock saves again, and a quarter of a second for an exclusive request behind a silent broker or caller. Callers that come one by one still cost a message for each target each.

## Cards, exchanges and communicators

- **A window's cards** have about 200 B, most of them the same in all. Among over 64 members an allreduce finds the bytes that differ, and only those are gathered. Fetching a card at its first use would end the growth altogether, but in a large tree walk nearly every read is a first, and would wait for its target's thread. That was argued and not built.
- **A window that is left to `MPI_Finalize`** told every member. It now tells none if all ranks have met there.
- **`MPI_Alltoallv`** sends no empty block, and an allreduce checks which are empty. That took a dense call of 8 B from 33 to 50 us at 2x2, and from 79 to 107 at 2x4. So it begins above 16 members, a bound that was not tuned.
- **The agent hears of no communicator's members.** It used them only to watch their machines, which it does for MPI's world anyway. That also took `MPI_Comm_split` at 1x4 from 5.7 to 2.0 times Open MPI's time, as no command wakes the agent.

## Segments among many members

The guess was that raising the limit of 64 would do. But even 64 members never got a segment on a busy host: each asked for all its rings at once, the agent refused most, and a refused pair was hardly ever asked about again.
Each member now asks for eight at a time. Splitting a machine into several groups was argued and dropped: long collectives would send each block over the network once for each group.

| An allreduce of 8 B, unbound on four cores of a busy host | Messages on a machine, before and after | ms, before and after |
|---|---|---|
| 1x64 | 700, 0 | 10, 7.5 |
| 2x64 | 260, 1 | 12, 12 |
| 1x128 | 1,000, 0 | 19 to 45, 17 to 19 |
| 2x128 | 255, 1 | 38, 110 to 165 |

These are single runs. With 64 ranks on each core the segment loses: the waits are so long that the ranks' ticks take the cores. It had taken 290 ms while each look read all members' lines, and each member probed for all after 5 ms. No host with a core for each of 128 ranks was at hand.

The limit is now 128. By arithmetic, the rings from each to each outgrow a rank's share of the envelopes at about 180 members, so more would need pools that are shared without a ring.

## Figures

MB on loopback, with the heartbeats of that time, in single runs on a quiet host. The first two sizes had eight cores, and the last had 32.

| | 16x8 | 32x8 | 64x8 | 64x8 at 39119017, on eight cores |
|---|---|---|---|---|
| `MPI_Init` | 1.0 | 3.7 | 12 | 15 |
| `MPI_Win_create`, the first | 0.4 | 2.1 | 6.4 | 59 |
| A later one | 0.2 | 0.5 | 2.4 | 52 |
| `MPI_Win_lock_all` | 0.1 | 0.5 | 0.6 | The agents lost each other. |
| `MPI_Alltoallv` around a ring | under 0.1 | 0.2 | 0.2 | |
| `MPI_Finalize`, with two windows left | 0.6 | 2.5 | 7.2 | |

On eight cores, the first window at 64x8 failed in one of two runs, and in the only run of the commit before these changes. On four it always did. Probably the 64 agents missed their heartbeats, as they plainly did on four.

| An agent's MB | 2x128 | 4x128 | 8x128 |
|---|---|---|---|
| After `MPI_Init` | 7.9 | 13 | 41 |
| Each duplicate | 0.01 | 0.00 | 0.00 |
| Each split | 0.14 | 0.16, which was 0.85 | 0.36 |

Batches among fewer members gained little: at 4x2, all locks, a put and the unlock took 412 us with them and 484 without, against Open MPI's 60.

**What stands in the way.** `MPI_Init` and the first window each open an endpoint in every rank. Each of those has its agent resolve and enrol every other, and is announced to every machine, as is its leave. That needs one list for a machine in the agent.
