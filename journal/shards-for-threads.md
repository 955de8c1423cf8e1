# Shards for threads

**Decision.** A context whose threads are busy gets a pair ring of its own, and its receives wait beside that ring, under the lock of a shard. MPI's component takes no common lock for the program's messages.
The code calls them **stripes,** as a shard is a part of a checkpoint. [The data path](../docs/data-path.md#pair-rings) has the rules.

## The problem

Four pairs of threads in separate contexts passed 0.2 of the messages of four pairs of ranks, and 0.1 through MPI. The aim is 0.7.
[A stickier lock and batched posts](the-path-of-a-small-message.md#threads-a-miss) had both failed. The cost is not the wait for the lock, but the shared state's moving between cores.

The ceiling was measured first. Four pinned threads with an endpoint each passed 15.0 to 18.8 million messages a second, where four pairs of ranks passed 14.1 to 25.1. So nothing but the session stands in the way.

## The options

| Option | Verdict |
|---|---|
| Shards by context and tag, with side rings behind each pair ring | Built earlier: 4.5 to 9.1 M/s against 26.1 for ranks. A tag mask spans such shards, so they needed permits, a time in each record and a merge. They fell back on one common ring, and were charged to no budget. |
| A hidden endpoint for each shard | Argued. `with_context` exchanges no addresses, the budgets multiply, and [two endpoints can disagree about a loss](bugs/mpi/mpi-rank-is-lost-to-messages-but-not-to-windows.md). |
| A matcher and rings to the agent for each shard | Argued. Every notice of a peer becomes a barrier across matchers, and the agent would count credit for each. It is the only one that helps between machines. |
| **Ordinary pair rings, named by context, and a list of receives beside each** | Chosen. The broker's budgets, sealing, arming and order apply as they are. Contexts have no order among them, so nothing is merged. |

Three choices keep it small:

- **A shard's lock is a reader's lock of the session.** Its holder may read the phase, the members and the budgets, and the holder of the session's lock may change a shard. So no existing path needed a new lock. Taking the session's lock shuts only the shards that have been used since, and one thread alone pays for a test of one word.
- **The ring is recalled for anything unusual.** So only the matcher ever fails, cancels or truncates a receive, or keeps a message.
- **A context stays off the common ring from when it asks for its own,** and the receiver reads all rings before it opens one. It goes back only after its own has been read to the end.
  At first a flag kept each ring shut until one message had gone through the agent. That was longer, and any context's message cleared it.

A waiting thread at first had its receive recalled after 50 us. With 16 threads each recall shut the other 15 shards, whose waits then ran out too: 15.5 to 37.7 M/s against 54 for ranks.
It now stays for 1 ms where the ranks have cores of their own, and lends its core from there. After about 1,000 looks it also yields, as threads may outnumber cores (argued).

In MPI, communicators with the same members had one context. They now take turns in 16. Each thread has a shelf for its transfers, and a transfer is locked by itself, so a thread that waits holds nothing that others need.

## Measurements

These are of three alternating runs on a quiet 32-core EPYC virtual machine, in M/s, with windows of 64 messages of 16 B. The host's placing of cores moves the ranks' own rate between 15 and 27, so only figures of one run compare.

| | As many ranks | Threads, before | Threads with shards | Over the ranks |
|---|---|---|---|---|
| 4 pairs, C++ | 20.6, 14.5, 17.8 | 3.1, 3.6, 2.8 | 18.8, 11.4, 14.3 | 0.79 to 0.91 |
| 4 pairs, MPI | 12.5, 7.6, 7.4 | 0.5, 0.8, 1.0 | 9.8, 8.1, 6.9 | 0.78 to 1.07 |
| 16 pairs, C++ | 52.8, 51.3, 52.5 | | 28.4, 45.8, 46.1 | 0.54 to 0.89 |
| 16 pairs, MPI | 28.2, 27.0, 27.2 | | 17.3, 22.5, 16.0 | 0.59 to 0.83 |

One pair of ranks passed 6.0 to 6.5 with the shards' code, and 3.8 to 7.3 without. The best of nine latencies of 16 B was 0.263 us against 0.254.

The code that is in the library (6f29ff29) was timed in the same way beside 1ab65aca. The host held cores back in two of the earlier commit's runs. The threads of 16 pairs ran only three steps.

| | As many ranks | Threads, before | Threads now | Over the ranks | The same, for buffer-only sends |
|---|---|---|---|---|---|
| 4 pairs, C++ | 13.8, 13.5, 14.1 | 2.4, 2.3, 3.4 | 13.0, 12.7, 14.4 | 0.94 to 1.02 | 0.83 to 1.23 |
| 4 pairs, MPI | 7.4, 6.6, 11.1 | 1.8, 1.0, 1.6 | 5.7, 5.4, 6.6 | 0.59 to 0.81 | 0.77 to 1.00 |
| 16 pairs, C++ | 49.2, 40.9, 50.8 | 0.7, 0.8, 1.2 | 20.3, 22.1, 24.3 | 0.41 to 0.54 | 0.70 to 1.07 |
| 16 pairs, MPI | 25.9, 24.6, 25.9 | 0.6, 0.5, 0.7 | 10.7, 15.3, 9.1 | 0.35 to 0.62 | 0.30 to 0.69 |

**So 16 pairs miss the aim in these runs,** and the cause was not traced. They need 16 of the 32 rings that an endpoint has for contexts, each of which has to be asked for and grown first.

One pair of ranks showed no difference there: 0.29 to 0.50 us for 16 B, against 0.40 to 0.69 before. On two cores of a busy host, the best of 11 alternating runs was 0.203 us against 0.168, and the median rate 4% lower.

## Threads that share a communicator

These are medians of three runs, in us for a round of `MPI_Issend` and `MPI_Test` by four threads within a machine. Each row adds to the one above.

| | 16 messages of 1 KB | 2 of those | 2 of 300 KB, by `MPI_Isend` |
|---|---|---|---|
| One lock, and no offers | 469 | 209 | 1,230 |
| No lock in MPI, and offers | 754 | 155 | 1,307 |
| Offers wait 0.2 ms longer | 761 | 156 | 1,322 |
| A thread that seems to overlap makes them too | 476 | 139 | 1,320 |
| One that waits for its turn pauses | 416 | 113 | 967 |
| One that polls doesn't queue for the lock | 351 | 120 | 1,174 |
| Open MPI | 207 | 74 | 777 |

The fourth row showed that a burst of offers passed for compute, so an offer now counts as a wait. The last change was taken out again: four pairs of threads in one context passed 1.9 M/s with it, against 3.4.
Without MPI's lock, two messages between machines took 680 us against 261. Threads that poll the sockets probably kept the session's lock from those that post, so they now stand back for them.

With all of these, in a later set of three runs, as before, after and on Open MPI:

| us | Within a machine | Between two |
|---|---|---|
| 16 of 1 KB by `MPI_Issend` | 481, 428, 220 | 894, 739, 1,845 |
| 2 of those | 200, 93, 77 | 262, 434, 397 |
| 16 by `MPI_Isend` | 214, 177, 161 | 663, 585, 1,345 |
| 2 of 40 KB | 196, 223, 172 | 609, 638, 406 |
| 2 of 300 KB | 1,106, 996, 747 | 3,777, 2,874, 1,590 |

**So threads that share a communicator miss their aim,** and two synchronous sends between machines have become slower. The cause of that was not confirmed.

SWIFT ran with two ranks of two threads on four cores of a very busy host. By the medians of three alternating runs, a blast and a galaxy took 1.10 and 1.05 of Open MPI's time within a machine, and 0.82 and 1.06 between two. Single runs differ by more than that.

## What stands in the way

- **One context is still serial.** A pair has one offer open at a time, and each moves the matcher's lines between cores. Open MPI's synchronous send doesn't wait in its post. An ordinary message with a receipt at its match would do the same, [at the cost of a second abort path](offers-in-rings.md#the-options).
- **Shards serve only short messages between neighbours.** A context that also awaits another machine, or has carried an offer, stays with the matcher. So does a receive into the allocator's memory, whose holds have one lock.
- **The rings of contexts take half of a receiver's 2 MB at most,** which is 32 of them. Further contexts use the common ring.
- `orrery status` doesn't list a receive that waits in a shard, for as long as others match there in every tick. Nor does it count the time that a thread waits there.
- **A wait for any of several requests, or a cookie, recalls its receives.** So `MPI_Waitany` and the libfabric provider gain only in their sends.

## What was kept

The earlier shards left one test of the threads' order. And `ProgressEngine`, `Waits` and `BackgroundWork` were taken out of `Session`, with no change of logic.
The full step took 505 ms (489 to 539) after that split and 506 (498 to 542) before, and the short step 14.6 (14.2 to 15.5) and 14.4 (14.1 to 15.6).
