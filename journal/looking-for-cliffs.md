# Looking for cliffs

**Decision.** `make cliffs` screens many workloads with one short run each, and ranks them by how much of a whole step Orrery is over its allowance.

## The problem

The [six variations](varying-the-step.md) had only been run one at a time, and all of them keep the step's sizes and its mix of traffic. At full size, with three runs of every peer,
their pairs would take many hours, so nobody would run them after a change.

## Choices

- **Shrink the compute, the traffic and the backlog together,** to a quarter. The load on each ms stays the same. The plain full step then took 0.83 of the peer's, against 0.78 at full size.
  Open MPI also finishes a backlog of 25,000, which it did not at 100,000.
- **Reshape the one step, and don't write a second workload.** Its plan already makes wildcards safe and checks every match. Nine options now replace its constants, and their defaults give the same messages as before.
- **Rank by the excess over the peer's step,** and not by the ratio of the added times, which would put first the workloads to which nobody adds a millisecond.
- **One peer for each variation, and two for a random workload.** With spare cores, Open MPI's progress thread is best in the variations, but plain Open MPI was better in six of ten random workloads.

One run is only a screen. `late-receives+heavy` missed by 1.14 on three machines of an EPYC, and passed at 0.75 in three runs on two machines of a Xeon.

## What it found

These are from the data path in which the agent matches every message, with three machines of eight ranks on an EPYC, and one run each. A figure is Orrery's over the best peer's.

| Workloads | Reference: added time, at most 0.5 | Full: the step, at most 1 |
|---|---|---|
| The plain step, and the variations alone and in pairs without `long-chain` | 0.01 to 0.08 | 0.19 to 0.87 |
| `long-chain`, alone or with hot ranks, late receives or fresh buffers | 0.09 to 0.21 | **1.01 to 1.07** |
| Three times the traffic, without `long-chain` | 0.08 to 0.33 | 0.40 to 0.75, and once **1.14** |
| `long-chain+heavy` | **0.56** | **1.01** |
| Random workloads 3 and 5 | **1.88 and 1.99** | **1.81 and 1.62** |
| The other eight of the first ten | 0.06 to 0.18 | 0.84 to **1.13** |

No peer finishes `deep-queues+threads`. Of 40 random workloads on two full machines of four ranks on a Xeon, 23 missed, and none had an error. The misses are of three kinds.

**1. Floods of halos of several KB** (seeds 3 and 5; 1.64 and 1.52 on two full machines of eight ranks on the Xeon). In seed 5 each rank sends 30 MB of them in a step of 100 ms.
Both workloads have wildcards on every receive, so I suspected the matcher. But with spare cores, seed 5 took 259 ms as drawn, 257 without wildcards, 254 with no halo above 8 KB, 236 without reads,
216 without blocks, and 290 when all was sent eagerly. One control thread copies every one of those bytes for its machine, where the peers' ranks each copy their own. Reads wait behind that.

**2. Many messages of 64 to 256 KB on a full machine** (seeds 21, 16 and 11, at 1.38, 1.19 and 1.13). The choice of protocol is not the cause. Forcing pull gains 13% in the first, which is still a miss, and nothing in the others.
Forcing eager doubles each step.

**3. Light traffic in steps of 5 to 10 ms on a full machine** (seeds 8, 14, 18 and 28, at 1.15 to 1.18). Orrery adds 2 to 4 ms where the peer adds 0.6 to 1.6. This was not traced.
A small exchange through the agent takes 20 us within a full machine and 44 between two, which is the likely cause, here and in `long-chain`.

None was mended here, since all three lie in the agent's part in each message.
