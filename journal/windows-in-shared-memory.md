# Windows by loads and stores, which a lost rank can't finish

**The problem.** Every access to a window was a message, or a transfer by the agent. Open MPI maps the allocated windows of a machine into each of its ranks. A put of 8 B with its flush took 3 to 6 us against its 0.06,
and NWChem at 1x8 took 2.2 times as long. Plain stores [had been dropped](mpi-for-real-programs.md#middling-puts-and-gets), since a stopped rank could finish a put after it had been lost and its lock handed on.

## Ending a lost rank's stores

| Option | Outcome |
|---|---|
| A look at a flag before each copy | Wrong, as the stop may come between the two. With the sequences switched off, the new test finds the late bytes. |
| A part fails for good if a rank is lost within an access to it | Argued only. The owner's own loads would still see the late bytes. |
| The owner maps its part privately over the shared file, and so leaves the old pages to the lost rank | Argued only. It needs no assembly, but the live neighbours must first be out of their accesses, and one of those may be stopped too. |
| Each store is in a restartable sequence that begins with the look | Kept. The kernel sends a thread back to the look whenever it has been off its core or has taken a signal. |

So each part has a **gate** for each member, which its owner shuts before it hands on a lost rank's locks. A thread that is running just then may have up to 32 KB left to store.
At first the owner waited for 32 rounds of `membarrier`, 100 us apart, which rested on a running core finishing 32 KB in 3 ms.
It now waits until each thread within the gate [has left it or its core](bugs/mpi/mpi-lost-ranks-last-store-is-fenced-by-timing.md).

The sequences are written for x86-64. Other processors, a C library that registers none, a limit on the address space, and neighbours that can't open each other's descriptors in `/proc` all keep to records.

| One core, hot caches, ns | `rep movsb` | `memcpy` |
|---|---|---|
| 64 B, at four alignments | 5 to 27 | 3 |
| 64 KB | 1,520 to 2,580 | 1,470 to 2,480 |
| 4 MB | 117,000 to 342,000 | 113,000 to 123,000 |

Hence single words up to 64 B. A loop of vectors took over beyond 512 KB, until [it lost on a later processor](the-sweep-from-its-worst-rows.md#windows).

## Accumulates

Open MPI takes a spin lock for each. A rank that stopped under such a lock would hold up its live neighbours for 3.5 s. So each aligned 16 B is swapped in by itself, at 4.1 ns, and the owner applies records in the same way.
That wins where ranks contend for a counter, and loses on long vectors. A lock that can be stolen through a gate was argued and dropped: thefts would be frequent on a busy host, and each would lean on the wait above.

On the way, an operator stopped copying elements that already lie as an array. That helps every kind of window.

## Not done

Locks, fences and long accumulates [have changed since](locks-and-rings-for-windows.md).

- **Locks and fences are still messages.** Their order, and what a loss does to them, are decided at the target.
- **`MPI_Win_create` by `process_vm_writev`,** as Open MPI has it. No gate ends a write that is inside the kernel, and a read would wait without a limit for a slow page of the target's.

## Each change

Microseconds with the flush, at 1x4, from single runs on a host with a load of 40 to 85. Only large differences mean anything.

| | Records | In place | And no plan for a contiguous put or get | Open MPI |
|---|---|---|---|---|
| A put of 8 B | 4.3 | 0.20 to 0.44 | 0.11 | 0.06 |
| A put of 64 KB | 26 to 72 | 2.0 | 1.5 | 1.6 |
| A put of 4 MB | 1,320 | 139 | 124 | 143 |

## On a quiet machine

These are of e3149c1e on 32 cores, with a rank on every core that the job has. Each is the median of three runs, in us with the flush, from the first rank to the last. "Records" is the same build with `GLIBC_TUNABLES=glibc.pthread.rseq=0`.
The benchmark doesn't check the bytes, which the tests do.

| `MPI_Win_allocate` at 1x8 | Records | In place | Its worst run | Open MPI |
|---|---|---|---|---|
| A put of 8 B | 3.0 | 0.12 | 0.13 | 0.087, and 0.046 in another series |
| A get of 8 B | 3.2 | 0.10 | 0.14 | 0.059 |
| A put of 64 KB | 30 | 1.6 | 1.7 | 1.5 |
| A get of 64 KB | 30 | 24 | 24 | 22 |
| A put of 4 MB | 629 | 131 | 165 | 166 |
| A get of 4 MB | 665 | 133 | 168 | 1,411 |
| An accumulate of 8 B | 3.5 | 0.22 | 0.33 | 0.075 |
| An accumulate of 64 KB | 34 | 34 | 36 | 1.8 |
| All ranks fetch and add at one counter | 9.9 | 1.1 | 1.2 | 3.2 |
| A lock, a put and an unlock | 5.7 | 5.7 | 5.9 | 0.10 |
| A put and a fence | 14 | 9.6 | 11 | 1.9 |

The slow gets of both libraries are plain copies. Probably their buffers' alignment is to blame, which was not examined.

| Over Orrery, and Open MPI | `MPI_Win_create` at 1x8 | `MPI_Win_allocate` between the machines of 2x4 |
|---|---|---|
| A put of 8 B | 2.7, 2.0 | 27, 19 |
| A put of 64 KB | 28, 7.4 | 72, 80 |
| A put of 4 MB | 600, 427 | 1,791, 1,113 |
| A get of 4 MB | 323, 418 | 2,868, 881 |

An allocated part is now shared memory, as Open MPI's is. So it gets huge pages only where the host gives those to shared memory. What that costs was not measured.

**NWChem's gain is not known.** Its CCSD of two water molecules at 1x8 seemed to take 3.9 s with records, 1.4 s in place and 1.0 s on Open MPI. But the three ran in one folder, and their energies differed in the eighth decimal in every round.
So the later two had probably begun from the first one's restart files. In fresh folders all three gave -152.49839461, on a host that was too busy for timing.
