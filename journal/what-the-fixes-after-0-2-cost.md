# What the fixes after version 0.2 cost

**The question.** An earlier set of fixes made the step 65% slower. Did these?

**Method.** 1eade504 and the new code ran alternately on a 32-core EPYC virtual machine that did nothing else. Each cell is the median, with the range. No run had an error.

    orrery bench larkspur --machines 3 --ranks-per-machine 8 --cores-per-machine 8 --steps 12 --seed $RANDOM
    orrery bench latency
    orrery bench collectives --machines 3 --ranks-per-machine 8 --cores-per-machine 8

The first series has three runs each, and the second five. In the second, the host held cores back for up to 8 s of a run, against 0.15 s in the first.

| | 1eade504 | 5fcf3d27 | 1eade504 | f296ca62 |
|---|---|---|---|---|
| The full step, ms | 493 (486-494) | 497 (489-499) | 519 (505-545) | 512 (509-539) |
| `send`, us one way | 10.6 (10.3-11.0) | 10.1 (8.0-11.3) | 11.5 (10.1-15.1) | 12.5 (8.1-13.7) |
| `send_buffered`, us one way | 8.6 (6.8-8.7) | 8.6 (6.7-8.9) | 9.8 (6.8-10.7) | 8.9 (7.2-10.2) |
| Barrier, us | 31.7 (28.5-32.3) | 33.2 (31.3-33.8) | 35.0 (31.3-45.1) | 41.2 (33.3-49.3) |
| Allreduce of 8 B, us | 33.1 (30.5-33.3) | 33.2 (26.4-33.3) | 39.8 (31.7-40.4) | 44.3 (37.1-45.6) |
| Allreduce of 1 MB, ms | 2.22 (1.99-2.23) | 2.27 (2.06-2.54) | 2.94 (2.05-3.00) | 2.83 (2.14-3.15) |
| Alltoall of 64 KB, ms | 4.03 (3.69-4.07) | 3.86 (3.70-3.88) | 3.84 (3.61-4.29) | 4.35 (3.46-5.39) |

The step may have become 1% slower: it was so in each pair of the quiet series. The barrier's median is 5% and 18% higher, with ranges that overlap. No fix was timed by itself, and the few after f296ca62 not at all.

**Costs that these don't see.** Each bug's page has its own. The largest are:

- A round trip of the provider's `fi_writedata` takes [over twice as long](bugs/provider/provider-drops-the-completions-of-a-dead-origins-writes.md).
- An agent that is denied cross-memory calls makes [under half as many atomics](bugs/memory/writes-pass-mprotect-without-cross-memory.md).
- After a crash, a collective's error [may come 450 ms later](bugs/collectives/exit-after-a-barrier-fails-it-at-the-others.md).
- The wire's version is new, and [the changelog](../CHANGELOG.md) has the upgrade steps.

## The fixes of hangs and errors

The same method, with four runs each, on a build with nearly all of those fixes. The host held cores back for 5 to 24 s in three of the eight runs.
By a mistake in collecting the output, only each run's first step was kept, so the step's median is not known.

| | 1eade504 | With the fixes |
|---|---|---|
| The first full step, ms | 541 (522-567) | 530 (513-565) |
| `send`, us one way | 9.9 (8.1-11.9) | 10.1 (9.9-11.8) |
| Barrier, us | 42.2 (33.1-44.4) | 40.3 (33.0-50.9) |
| Allreduce of 8 B, us | 41.5 (34.8-47.5) | 40.1 (35.2-54.4) |

## The fixes of lateness and growth

The same method, with five runs each, on 704efb3c. The host held cores back for under 1 s in each run.

| | 1eade504 | With the fixes |
|---|---|---|
| The full step, ms | 505 (490-547) | 504 (491-539) |
| `send`, us one way | 9.9 (7.8-10.2) | 10.1 (7.9-11.1) |
| Barrier, us | 35.1 (31.1-42.3) | 34.2 (34.0-43.6) |
| Allreduce of 8 B, us | 37.0 (33.5-48.3) | 36.2 (32.9-45.2) |
| Allreduce of 1 MB, ms | 2.49 (2.46-3.21) | 2.43 (2.32-3.06) |
| Alltoall of 64 KB, ms | 3.83 (3.16-4.18) | 3.79 (3.19-3.86) |

All ranges overlap. The costs that these don't see were measured on a busy host:

- On Open MPI's own transports, an empty allreduce takes 3 to 6 us instead of none, and a nonblocking one of 4 MB about 1.7 times as long.
- With over four machines and round trips of over 4 ms, a burst of halos takes about twice as long, within its bound.
- A rank may hold twice its budget for buffer-only sends.
- In a job of over 64 machines, the death of a further endpoint links its machine to all others.

## All the fixes

The same method, with five runs each, on 2605b176. The host held cores back for 2.2 s in one run of 1eade504, and for at most 0.21 s in the others.

| | 1eade504 | With the fixes |
|---|---|---|
| The full step, ms | 506 (496-529) | 514 (495-529) |
| `send`, us one way | 10.2 (9.8-12.3) | 10.5 (7.9-10.6) |
| Barrier, us | 35.0 (25.6-38.4) | 33.2 (28.3-35.5) |
| Allreduce of 8 B, us | 38.8 (28.3-40.2) | 34.6 (29.5-37.8) |
| Allreduce of 1 MB, ms | 2.15 (1.86-3.12) | 2.22 (2.07-2.58) |
| Alltoall of 64 KB, ms | 3.57 (3.17-3.64) | 3.71 (3.58-4.02) |

All ranges overlap. The last of the fixes have further costs, which were measured on a busy host or not at all:

- Each loan of a block's pages takes 5 us more, and each courier one more descriptor.
- A local atomic on an `Allocation` takes 5.5 us instead of 3.8.
- `MPI_Waitany` and `MPI_Waitsome` poll beside other threads, and `MPI_Ialltoallw` above 64 members adds an allreduce.
- The wire's version is 14.

## With the check of the fault guard at each use

The same method, with five runs each, on 2dc0adfc, and `orrery bench latency --machines 1 --ranks-per-machine 2` besides. The host held cores back for at most 0.05 s of a run. Only the launcher and the trace have changed since.

| | 1eade504 | With the fixes |
|---|---|---|
| The full step, ms | 517 (483-530) | 521 (503-547) |
| `send` within a machine, us one way | 0.39 (0.22-0.40) | **2.77** (2.76-2.81) |
| `send` between machines, us one way | 9.8 (8.2-12.4) | 10.7 (10.5-12.1) |
| Barrier, us | 33.1 (30.3-36.5) | 30.2 (24.9-32.2) |
| Allreduce of 8 B, us | 31.9 (26.5-34.0) | **43.5** (34.1-46.3) |
| Allreduce of 1 MB, ms | 2.00 (1.78-2.22) | 2.28 (1.73-2.55) |
| Alltoall of 64 KB, ms | 3.56 (3.05-3.79) | 3.54 (3.22-3.82) |

[That one fix](bugs/memory/bad-buffer-crashes-right-after-a-new-handler.md) is the dearest of all. Its first form also asked for empty buffers. With nothing else new, in three runs each, that took the step from 493 (490-504) to 513 (509-515) ms, the barrier from 33.0 to 39.3 us, and the allreduce of 8 B from 36.6 to 47.1.
So the step is 1 to 4% slower. The other fixes of this series were not timed by themselves. Each batch of atomics on an `Allocation` makes two more system calls, and the wire's version is 15.
