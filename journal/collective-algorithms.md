# The collectives' algorithms

**The problem.** A long allreduce sent all its values in every round, and needed a copy of them. A broadcast and an allgather ignored the machines. [docs/collectives.md](../docs/collectives.md#the-algorithms) lists what replaced them.

## Against the peers

These figures are from before [collectives used shared memory](collectives-in-shared-memory.md).

`orrery bench collectives --steps 5` on an idle 32-core EPYC, with no spare core, and the peers with their own algorithms. The build had the matcher in the rank, lent cores and an early version of the pair rings.
Each message of a pipeline carried 512 KB at most, a segment was 4 MB, and short reductions ended at 8 KB. Cells are Orrery's time and the better peer's, as medians of three alternating runs.

| | 1x8 | 3x8 | 2x16 |
|---|---|---|---|
| Barrier, us | 25 / 1.5 | 101 / 29 | 116 / 21 |
| Allreduce of 8 B, us | 22 / 1.7 | 105 / 34 | 113 / 21 |
| Of 32 KB, us | 93 / 39 | 591 / 180 | 709 / 146 |
| Of 1 MB, ms | 2.7 / 0.77 | 5.7 / 2.8 | 11 / 2.0 |
| Of 64 MB, ms | 61 / 82 | 153 / 217 | 363 / 203 |
| Broadcast of 1 MB, ms | 0.55 / 0.56 | 1.6 / 1.7 | 1.75 / 1.4 |
| Of 64 MB, ms | 31 / 34 | 66 / 73 | 77 / 81 |
| Alltoall of 8 B, us | 17 / 2.6 | 168 / 64 | 182 / 69 |
| Of 1 KB, us | 25 / 7.7 | 384 / 232 | 762 / 254 |
| Of 64 KB, ms | 0.69 / 0.17 | 11.5 / 2.3 | 15.8 / 3.1 |
| Left of a 64 MB allreduce after 400 ms of compute, ms (one run, against Open MPI) | 0.008 / 116 | 0.008 / 274 | 173 / 298 |

The schedules are not what makes the short ones slow. In a group of one, a whole barrier took 0.17 us and an allreduce 0.22. Planning an allreduce for a leader of 3x8 takes 1.0 us, once.
Why two rounds of messages on one machine took 25 us was not found.

## What was varied

Each row is one run, so differences under 20% mean nothing. Most runs changed several settings that act on different rows.

| Change | Effect | |
|---|---|---|
| Pieces of 2 MB | The 64 MB allreduce took 90, 140 and 188 ms in the three layouts, and the broadcast 26, 44 and 58. | Taken between machines, and for very long broadcasts. |
| Pieces of 64 KB | On one machine the 1 MB allreduce took 1.0 ms, and that of 64 MB 69. Between machines the latter took 270 and 623 ms. | Taken on one machine, up to 4 MB. |
| Short reductions up to 32 KB | That allreduce took 157, 205 and 319 us. | Taken between machines. |
| Two lanes, with pieces of 128 KB | The 1 MB allreduce took 4.2 and 7.0 ms between machines, against 5.6 and 11.5 with all lanes. | Not taken yet. Fewer lanes for middle lengths look promising. |
| No aggregation in an alltoall | 236 and 375 us for 8 B. | Aggregation stays. For 1 KB it gained nothing clear (330 and 740 us). |
| Teams of 2 or 8 within a machine | No clear difference. | Four stays, by argument. |
| Scratch from Orrery's allocator | No clear difference. | Not taken. |
| Not waiting for short sends to be acknowledged | A short broadcast fell from about 95 to 30 us, but the barrier took 89 and 121. The guess had been that it would halve. | Not taken: a member that exits after a barrier could then fail the others. |

The settings that were taken have not been timed together, nor has the overlap with them. The other lengths at which algorithms change were argued.

## The thresholds

[The manual](../docs/collectives.md) keeps only the outline of this. The figures are those of wire version 18.

### The algorithms

Short collectives send at most one message of values from one machine to another, unless their blocks vary or they need an order of ranks that the machines don't keep.
In a barrier and a short allreduce, only one member of each machine crosses the network.

| Collective | Length | Algorithm |
|---|---|---|
| Barrier; reduce, allreduce, reduce-scatter, scan | up to 8 KB, or 32 KB for a reduction between machines | Each machine's members send to their leader. The leaders use recursive multiplying (Rüfenacht, Bull and Booth), in teams of up to eight. On one machine, all members do. |
| Reduce, allreduce, reduce-scatter | longer | Rabenseifner's reduce-scatter and allgather, first within each machine and then in up to 16 lanes across them (Träff and Hunold), in pipelined segments |
| Scan | longer | A pipelined chain, or recursive multiplying in segments if there are over eight members for each segment |
| Broadcast | up to 64 KB | A binomial tree of the leaders, with the same edges for every root |
| | longer | A pipelined binary tree of machines, or a chain if there are two segments for each machine |
| Allgather | blocks of up to 4 KB | Recursive multiplying, as above |
| | longer | Multi-lane: each block crosses to each machine once |
| Gather, scatter | equal blocks of up to 8 KB in all | The messages of an allgather |
| | equal blocks of up to 4 KB | A tree of two levels, with one message for each machine |
| | others | Linear |
| Alltoall | equal blocks of up to 256 B | Node-aware aggregation (Bienz, Gropp and Olson) |
| | equal blocks of which a machine has up to 64 KB for each member | A two-level exchange: a swap within the machine, and then one message to each other machine |
| | others, and on one machine | Pairwise exchange, 32 steps at a time, or 2 MB for equal blocks of 64 to 512 KB between machines |
| Sparse exchange | | NBX (Hoefler, Siebert and Lumsdaine) |

Between machines, a message of up to 512 KB goes in fragments of 128 KB, which fit into [direct connections](../docs/data-path.md#direct-connections).
