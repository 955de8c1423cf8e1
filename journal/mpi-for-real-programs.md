# Making MPI over Orrery quick enough for real programs

**The problem.** OpenFOAM, GROMACS, Quantum ESPRESSO and LAMMPS had taken 3 to 18 times as long over Orrery as on Open MPI's transports. Pair rings then brought a native message within a machine to 0.44 us, but through MPI it still took twice that or more.
The inputs of `make programs` were fixed first. A wrapper around MPI's calls gave [what those programs do](../docs/benchmarks.md#real-programs).

Unless a table says otherwise, its figures are microseconds from single runs on four cores of a host whose load was over 100. Each is the median of 15 batches. Only large differences mean anything.

## A thin messaging component

Each message took two allocations, a mutex, a hash table and several looks for news of a loss. Now:

- A short standard send makes no request at all.
- A transfer is announced to the endpoint only when somebody asks about all of them. A wait goes straight to its own request for its first millisecond.
- News is taken once in each tick of the kernel's clock, when a transfer fails, and when a notice comes.
- A program without threads takes no lock, and keeps the memory of its requests.
- A blocking call waits in the library, in turns of 1 to 100 ms. It holds the component's lock meanwhile, until a second thread first finds that taken. From then on the rank polls. Handing completions between blocked threads was argued to be too intricate, and not built.

These came as one change, so none has a figure of its own.

| Two ranks of one machine | Before | After | Open MPI |
|---|---|---|---|
| 8 B one way, with `MPI_Test` | 0.88 | 0.56 | 0.39 |
| A message in windows of 64 | 0.67 | 0.30 | 0.15 |
| A fruitless `MPI_Test` | 0.33 | 0.12 | 0.02 |
| A fruitless `MPI_Iprobe` | 0.66 | 0.37 | 0.05 |

A profile of the windows of 64 then gave about a tenth of the samples to the component, and three times that to the library.

## Sends of 8 to 64 KB

They waited for their acknowledgements. To another machine they are now buffer-only, as they are on Open MPI's TCP. Two runs each, over direct connections:

| Two machines of one rank | `send` | Buffer-only | Open MPI |
|---|---|---|---|
| An exchange of 10 KB | 33, 41 | 20, 21 | 14, 17 |
| An exchange of 32 KB | 37, 49 | 27, 29 | 27, 26 |

## Windows

Windows have an endpoint of their own. A rank polled both endpoints, and a put with a flush between machines took 200 us, probably since a loan of the core ends only with news at one of them.
Sharing one endpoint was argued and dropped: the windows' thread must acknowledge a loss without any call, and a wildcard that the program posted just then would never fail.
So a wait blocks at one endpoint at a time, and goes over to the windows' while other ranks keep those busy.

| Two machines of one rank, with a flush | Before | Records only | Reads and writes only | Open MPI |
|---|---|---|---|---|
| A put of 8 B | 201 | 32 | 33 | 20 |
| A get of 8 B | 202 | 22 | 34 | 31 |
| One of 64 puts of 8 B | 7.4 | 0.7 | 1.2 | 0.4 |
| A put of 64 KB | 432 | 120 | 57 | 73 |
| A put of 4 MB | 5,200 | | 1,960 | 960 |
| A get of 4 MB | 8,000 | | 1,240 | 790 |

The gets under "records only" became reads whenever an answer was late. Short puts stay records, and long accesses are reads and writes. Short gets need both: a target that computes answers a record only when its thread gets the core.
The first `ReadPolicy` turned to reads after one late answer, and seldom came back, since a target that has had no record for a while answers the first one late.

The windows' thread also used to offer the core of its computing rank to the agent, hence `sleep_in_waits`. With all of this, Larkspur through MPI at 2x2 went from a ratio of 1.50 to 1.34, against 1.30 natively.

## The checksum

With direct connections every small figure was near the peer's, and yet the programs took up to twice as long. [The cause](bugs/progress/checksum-slows-the-applications-compute.md) was in their compute.

## The default, and what is still slower

[The programs' medians](../docs/results.md#real-programs) were then at most 1.06 of the peer's, so Orrery became the default. One pair of runs of Quantum ESPRESSO at 3x8 gave 1.48, while the host held cores back. Whether Orrery suffers more from that was not examined.
A script may load another Open MPI, which the launcher can't see. So there it names no component, and Orrery's choose themselves if they fit.

Single runs on the same 32 cores, with nothing beside them:

| In us | Over Orrery | Open MPI |
|---|---|---|
| 8 B one way, within a machine and between two | 0.52, 9.2 | 0.42, 6.6 |
| A message in windows of 64, likewise | 0.26, 1.3 | 0.20, 5.6 |
| At 3x8: a barrier, an allreduce of 8 B, one of 1 MB | 41, 51, 4,100 | 53, 40, 2,980 |
| At 3x8: an all-to-all of 8 B, and of 8 KB | 108, 618 | 74, 379 |
| A put of 8 B, 64 KB and 4 MB within a machine | 2.6, 31, 1,160 | 1.8, 10, 410 |
| A get, likewise | 2.6, 25, 590 | 2.6, 11, 406 |
| A put of those lengths between machines | 37, 136, 4,730 | 14, 55, 633 |
| A get, likewise | 80, 179, 4,370 | 24, 50, 777 |

## Larkspur through MPI

At 3x8 with no spare core, the step's last reads took 58 ms through MPI, and 7 natively. These are single runs of six steps with one seed, and each line adds to the one before:

| | Ratio | Step, ms | Last reads, ms |
|---|---|---|---|
| Native | 1.199 | 498 | 7 |
| Through MPI | 1.314 | 548 | 58 |
| Every get is a read | 1.297 | 544 | 57 |
| The windows' thread naps for 20 ms, not 1 | 1.208 | 503 | 21 |
| Halos wait for their acknowledgements, as native ones do (dropped) | 1.217 | 505 | 25 |

The first guess had been the records, but most of the cost was a thread that woke only to sleep again. Probably each wake-up took the core from an agent's thread. That was not traced.
A long nap would also delay the first record after the application has fallen silent. So the nap doubles, up to 16 ms, only while the rank has reads or writes and gets no record. A get with a request is always a read.

With that, three alternating pairs with new seeds gave 1.296, 1.245 and 1.247 through MPI, and 1.398, 1.227 and 1.203 natively. The host held cores back during that series.

## Middling puts and gets

A read or write passes both agents, which costs 100 us or more where those have no core. Records take the pair rings and direct connections. The policy, now `AccessPolicy`, took 50 us for late, and so kept to reads even for a target that was waiting.
It now allows 200 us and 1 ns a byte, and covers single accesses of up to 256 KB. Microseconds with a flush, from single runs on 32 cores, as before, after, and Open MPI's:

| | One machine of two | Two of one | Two of four |
|---|---|---|---|
| A put of 512 B | 2.7, 2.3, 0.9 | 24, 20, 15 | 29, 30, 20 |
| 64 KB | 30, 14, 9 | 173, 56, 57 | 97, 96, 83 |
| 256 KB | 181, 44, 29 | 765, 137, 78 | 370, 231, 137 |
| 1 MB | 314, 237, 102 | 1,376, 1,302, 160 | 721, 775, 380 |
| 4 MB | 1,130, 895, 404 | 2,971, 3,049, 577 | 1,439, 1,836, 1,712 |
| A get of 512 B | 3.3, 2.3, 1.1 | 129, 19, 21 | 31, 30, 27 |
| 64 KB | 26, 15, 9 | 281, 55, 50 | 105, 75, 70 |
| 256 KB | 93, 44, 27 | 566, 146, 76 | 235, 184, 134 |
| 1 MB | 158, 133, 100 | 1,284, 997, 160 | 458, 469, 346 |
| 4 MB | 575, 474, 413 | 3,661, 4,167, 816 | 1,039, 1,152, 1,305 |

| Also tried, in single runs on a shared host | Outcome |
|---|---|
| Parcels of any length as buffer-only sends, from memory that is kept | Kept. A put of 64 KB between machines went from 84 to 58 us. |
| Records for every length, in parcels of 32, 64 or 96 KB | 4 MB took 4,400 to 10,700 us between two machines of one rank. |
| A target that stays at the windows' endpoint for 500 us, not 50 | No clear change. |

Open MPI serves an allocated window on one machine with plain loads and stores, in 0.02 us. Doing that too was argued and dropped: a stopped rank could finish a put after it had been lost and its lock released.

## Another program, and the gaps that remain

NWChem 7.0.2's CCSD of two water molecules in cc-pVDZ uses windows for nearly everything. It gave the same energy on both. Two runs each took 6.8 and 7.0 s at 2x4 against Open MPI's 13.9, and 4.3 and 4.1 s at 1x8 against 2.0 and 1.9.

A sweep from 8 B to 4 MB left these gaps, which the component doesn't cause. Round trips over Orrery and on Open MPI took, in us: 554 and 131 for 256 KB between machines, where a message leaves the direct connection;
26 and 1.8 for `MPI_Ssend` within a machine, and 107 and 38 between two. Making, using and freeing a communicator took 139 and 15 at 1x8.
