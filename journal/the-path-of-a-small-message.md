# The path of a small message

**The problem.** With [pair rings](pair-rings.md), the rate of small messages only drew level with Open MPI's. The profile was flat, and the ring was a tenth of it. Four threads of one rank reached 0.17 of four ranks' rate.

## The limits

On an EPYC virtual machine, a cache line takes 280 ns one way between cores that share no cache. The bare ring took 330 to 360 ns there, and the library now takes 350 to 400. So little is left to gain in latency.

The rate is set by the receiver's instructions. Its three atomic operations for each message take about 7 ns each: the touch of the buffer, and the lock in the post and in the drop.
The hottest other instructions were wide loads of structures that had just been written field by field.

## What was changed

One thread drove two endpoints in windows of 64 messages of 16 B, and timed each phase. These are nanoseconds for each message. The changes within a row were not timed singly.

| Phase | Before | After | Change |
|---|---|---|---|
| Posting a receive | 58 | 35 | A receive that names a source in good standing skips what can't apply. Its entries are built where they stay. |
| Sending | 44 | 29 | The command is not copied, and the guard's wrappers are inline. A short send to another machine now takes the lock once, not three times. |
| Matching | 36 | 33 | A short message that finds its receive has a path of its own. |
| Waiting and dropping | 14 | 11 | A finished request takes the lock once, even with a cookie. |

A waiter also looks at the rings for 2 us before it tells the agent of its wait. With all of that, 16 B took 0.15 to 0.24 us on cores that shared a cache, against 0.22 to 0.28, in six alternating runs.

On a quiet 32-core host, three alternating runs gave these medians and ranges. "Before" is 1319cd44. The later build also had [chunks](long-messages-through-rings.md), and the owner's check of the trial below.

| With `send_buffered` | Before | After | Open MPI |
|---|---|---|---|
| 16 B one way, us | 0.24 (0.24 to 0.43) | 0.36 (0.28 to 0.39) | 0.48 (0.21 to 0.51) |
| 1 pair, M/s | 5.6 (5.2 to 5.8) | 7.1 (4.4 to 7.5) | 4.7 (4.7 to 5.0) |
| 4 pairs | 20.3 (19.2 to 20.7) | 24.8 (17.6 to 27.9) | 17.6 (16.8 to 25.6) |
| 16 pairs | 49.2 (48.9 to 50.2) | 64.0 (62.1 to 66.0) | 46.9 (43.5 to 51.3) |
| 4 pairs of threads | 3.5 (3.1 to 3.5) | 3.8 (3.8 to 3.9) | |
| A match among 100,000 receives, us | 1.05 (0.98 to 1.26) | 0.98 (0.89 to 0.98) | |
| Added to the full Larkspur step, ms | 77 (77 to 78) | 76 (75 to 82) | |
| Added to the short step, ms | 3.6 (3.5 to 3.6) | 3.8 (3.7 to 3.8) | |

The first row says little, since the host decides in each run whether the two cores share a cache. The short step's loss of 0.2 ms is not explained.

## What gained little

- **Prefetching in the ring.** Fourteen patterns were tried on the bare ring. The best, in which a reader in a burst fetches the second and sixth records ahead, took 72 and 80 ns for each message against 79 and 82.
- **The lookahead for deep queues** is back, for arrivals. It gains 6% in the table, and gained about a third in one of two runs on a busy host.
- **Returning an uninitialised `Result<>`** did not stop the compiler from clearing it.

## Threads: a miss

The target is 0.6 of four ranks' rate, and threads reach 0.15. Nearly all of a message's work is under the endpoint's one lock, so the ceiling is one rank's rate, which is 0.29. Each change of hands also moves the matcher's lines to another core.

A lock that lets a busy thread keep it was tried. A thread that was not the last owner took it only after seeing it idle for a while.

| Pause between looks, and idle time, us | Four pairs of threads, M/s |
|---|---|
| The present lock | 3.8 (3.8 to 3.9) |
| 1, 0.2, and any thread may take a free lock at its first try | 2.7 (2.6 to 2.7) |
| 1, 0.2 | 3.2 (3.1 to 3.3) |
| 4, 0.2 | 3.4 (3.1 to 3.8) |
| 4, 1 | 3.3 (3.2 to 5.0) |
| 15, 6 | 5.2 (4.6 to 5.2) |

Only the last gains, and it adds 6 us to every change of threads. So the lock is as it was. These designs were argued, and not built:

- **Combining,** where the holder makes the others' posts, keeps the matcher in one cache. About 55 ns for each message stay serial, which gives about 0.35.
- **Shards by context and tag,** each with a lock, rings and requests, could reach the target. But a receive with a tag mask must see one sender's messages in order across shards. That takes a time in each record, a merge,
  and a second matcher that wildcards, losses, cancels and `orrery status` all have to dissolve. It would do nothing for messages between machines.
- **Handing posted receives to the sender,** in a ring for each context and tag, needs no merge. It helps only threads that each repeat one tag to one neighbour, as the benchmark does.

## Batches for each thread: a second miss

Before building combining, a trial measured about the most that it could gain. Each thread kept its own free requests, so that a drop took no lock. It also kept its receives, and made them all under one hold of the lock when it next waited.
That breaks the order between threads, progress and `orrery status`, so a correct version would cost more. The commit "rank: try batched posts for threads, and prefetches in the pair ring" has the code.

These are medians and ranges of four alternating runs of `orrery bench rate --threads 4`, in M/s. **The 32-core host had a load of over 100,** so only a large gain could have shown. The target needs a factor of three.

| | Separate contexts | One context |
|---|---|---|
| As it is | 3.4 (2.8 to 4.7) | 3.7 (2.7 to 5.2) |
| A waiter leaves the rings to the thread that has the lock | 4.1 (2.8 to 5.4) | 3.1 (2.5 to 5.6) |
| Requests of its own, and batched receives | 4.0 (2.7 to 5.1) | 3.8 (2.7 to 4.9) |
| Both | 3.5 (3.1 to 3.6) | 3.6 (2.5 to 4.7) |
| Both, and batched sends | 2.9 (2.1 to 3.5) | 3.2 (2.1 to 3.4) |

The guess was that taking the lock less often would be enough, and it was wrong. A likely reason, which was not measured, is that whichever thread reads the one ring completes every thread's requests, so their lines move between cores all the same.
That leaves shards with rings of their own, which were not built.

## Messages of 100 B to 64 KB

The same trial had three changes for one pair, on the same busy host. These are medians and ranges of three alternating runs of `orrery bench rate --bytes N`, in M/s.

| | 100 B | 300 B | 1,000 B | 3,000 B | 64 KB |
|---|---|---|---|---|---|
| Unchanged | 3.5 (3.3 to 3.7) | 2.6 (2.1 to 2.9) | 1.0 (0.9 to 1.3) | 1.1 (0.8 to 1.5) | 0.026 (0.023 to 0.036) |
| The reader prefetches the next payload | 3.7 (3.6 to 5.0) | 2.7 (2.3 to 2.9) | 1.3 (0.8 to 1.5) | 0.9 (0.9 to 1.5) | |
| The writer takes the next record's lines after each send | 3.7 (3.2 to 3.7) | 3.1 (2.3 to 3.2) | 1.7 (1.5 to 2.4) | 1.4 (1.3 to 1.9) | |
| The writer waits for room for 2 ns more for each byte | | | | | 0.048 (0.035 to 0.077) |

The last changed nothing at 12 KB. It is not in the library, since it lengthens a send to a rank that computes, and its cost to the Larkspur step was not measured.

Neither prefetch is in the library either.

These were later timed on a quiet 32-core machine, in six alternating runs of `send_buffered`. None was kept.

| | Without | With | Open MPI |
|---|---|---|---|
| The writer's prefetch, among other changes: 1,000 B, M/s | 2.9 (1.7 to 4.8) | 2.2 (2.0 to 4.8) | |
| 2 ns more for each byte: 64 KB, M/s | 0.038 (0.030 to 0.054) | 0.088 (0.071 to 0.110) | 0.053 (0.051 to 0.064) |
| [Chunks](long-messages-through-rings.md) for a buffer-only send: 1 MB one way, us | 250 (182 to 359) | 260 (188 to 299) | 254 (203 to 299) |

The longer wait is a real gain, and only its cost to the step is still unmeasured. The commit "core, rank: try chunks for buffer-only sends, and more patience with a full ring" has the last two.

## The design in detail

[The manual](../docs/architecture.md) keeps only the outline of this. The figures are those of wire version 18.

- The copy goes into the rank's **send pool**, which the agent maps too. A handler for SIGSEGV and SIGBUS turns a bad buffer into an error. If the receiver isn't looking, its progress thread is woken after 4 ms.
- That thread also gets any payload of over 8 KB whose buffer has a page that is not in memory, so that no application thread waits for one.
- **Rendezvous.** A large message's envelope goes alone, as a request to send. If a receive may be waiting for it, the progress thread is woken within 0.2 ms.
- Couriers hand long blocks straight to the kernel, and pack short ones 256 KB at a time. If they are absent or late, the agent copies block by block.
