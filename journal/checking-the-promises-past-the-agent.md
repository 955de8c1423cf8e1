# Checking the promises on the paths that skip the agent

Pair rings, direct connections, segments, strided buffers and MPI's use of them had not been checked from outside. [The independent check](../tests/promises/README.md#bursts) got `--bursts` for them, written from the documents and headers.
`Statistics` does not say which path a message took, so each process searches its mapped rings and its neighbours' pools for payloads, and asks the kernel about its own connections. Those counts are samples.
With `ORRERY_DIRECT_CONNECTIONS=off`, the count of packets is 0 and the run fails, as it must.

| | a91c9706 to a6ea185f | e2be024f, after the last fix |
|---|---|---|
| Seeds | 6100001 to 6100050, less that control | 6100101 to 6100116 |
| Runs, with bursts, of MPI | 49, 45, 10 | 16, 13, 3 |
| Faults | 1,203 | 407 |
| Operations | 19.8 million | 5.0 million |
| Strided or listed ones, in `ranks` | 1,657,000 | 501,000 |
| Messages seen in rings | 1,994,000 | 551,000 |
| Long messages seen in rings | 14,031 | 5,072 |
| Values seen in a neighbour's segment | 4,548 | 1,550 |
| Packets on direct connections | 8,613,000 | 2,430,000 |
| Seconds of polling on lent cores | 899 | 171 |
| Slowest timed error, s | 4.45 | 4.48 |
| Runs with a violation | 2 | 0 |

No run had a wrong byte, a touched buffer, or a lost, repeated or reordered message. The host's load average was between 50 and 760, so **these runs don't judge promise 5.**
105 transfers that were late by under a second were counted apart, and none was later. No job had over 12 ranks.

## What it found

**A probe missed a message whose send had succeeded 27 ms before** (seed 6100001). Its rank had just woken from a stop. Direct connections were the first suspect, but a staged trial missed as often without them.
What mattered was the bytes in front of the message:

| Earlier messages | Misses in 30 rounds |
|---|---|
| 3,000 of 64 B, or 100 of 8,000 B | 0 |
| 100 of 12,000 B | 8, and 11 without direct connections |
| 500 of 4,000 B | 21 |
| 300 of 12,000 B | 28, and 19 within a machine |

The probe did not see what a full ring had kept back. ff03ac3e fixes that, and `tests/promises/rows.py . A11` has held in 35 runs of 35 since.

## Where the check was wrong

- **Seed 5200104, *a collective blamed a member without a fault*.** Ranks 1 and 3 named nobody, 60 ms after rank 7 had got `agent_lost` in a larger group of their context. collectives.md allows just that.
  The rule had accepted it only if the larger group's error named the outsider. It now also accepts the outsider's own `agent_lost` or `self_stopped`, if a fault that excuses errors hit it. A new plant names nobody in a group that has the victim.
- **Seed 6100048, *a collective hangs*.** Rank 5 waited 16 s for rank 4, which never entered. Rank 4 had begun to make its group 0.7 ms before rank 5's successor published its address. A staged `add` of a predecessor's address fails with `peer_died`,
  and the workload then leaves the round without a record. So the cause is inferred. The race showed in one run of 65, and [has been closed](the-independent-checks-excuses.md).
- **Seed 6100001 missed a plant,** for the new rule on sends to a neighbour that has ended. The plant could choose a send of the victim to itself. Without those, it is found in that record too.
