# Windows within a machine: locks, long accumulates and rings

**The problem.** In a sweep of MPI's features, windows within a machine were among the worst rows. A lock took two round trips of messages, and a long accumulate a compare-and-swap for each 16 B.
An access to a window from `MPI_Win_create` was copied four times, and its receive cost a system call. [Earlier work](windows-in-shared-memory.md) had left all three, since a stopped rank must hold nothing that others need.

## Locks

| Option | Outcome |
|---|---|
| One word with a count of sharers | Argued only. After a loss nobody could tell whose share to drop. |
| The whole queue in shared memory | Argued only. The rules for overtaking, for `MPI_Win_lock_all` and for far ranks would be written twice. |
| A bakery for short waits, and the owner's queue for the rest | Kept. Each rank writes only its own claim, so the owner can read what a lost one held. A request joins the queue after 200 us, or at once if that has far members. |

A claim is released only while neither end has lost the other. Otherwise a rank that woke could clear the evidence of its half-made changes before the owner had looked.
The headers lie in the file that already showed a process to be alive, so a window costs no further mapping, and one from `MPI_Win_create` has them too.

## Long accumulates

A lock that can be taken from its holder had been dropped for fear of frequent thefts. It is now held for 32 KB at a time, and taken only after 10 ms. Nobody waits for a rank that swaps cells: while there is one, all swap.
A holder that is robbed must know exactly how far it has come, since an accumulate can't be repeated. `rep movsb` may stop within an element, and a loop between its store and its count. So each 16 B is the last instruction of a sequence of its own.

The first version still took over twice Open MPI's time. A profile showed 17 parts in Open MPI's scalar operator, 14 in the stores and 10 in a copy. The collectives' vectorized operators, which have three operands, replaced the first and the last.

## Records

The first design passed only a fence's and an epoch's signals through the header. That was written, and deleted before it was committed: a ring for all records does the same, and also serves the accesses.
The origin fills a record in the ring, and the target carries it out from there. The pair rings can do neither, and have the matcher behind them. The agent's rings hold 1 MB, which 24 senders would multiply.

A wrong guess was that two copies on two cores would beat the agent at any length. A put of 5 MB took 4.5 times Open MPI's time that way, and had taken 2.7 in the earlier sweep. So the limit of 256 KB is back.

A get with a request was tried as a record too, for as long as answers came within 50 us. Larkspur's full step through MPI then took 635, 563 and 560 ms, against 598, 541 and 521 before all these changes, in alternating runs on a host that was not quiet.
That rule was the likeliest cause, and was taken out. The step was not timed again on a host of its own.

## Figures

These are times over Open MPI's, at 1x8 with a rank on each core of a quiet host, as means of two alternating runs. Where a row has several lengths, it has their geometric mean. The changes were timed together, but each row rests on the one that it names.
They are from before the limit of 256 KB came back, and before a burst was given time for all its bytes.

| Case | Before | After | By |
|---|---|---|---|
| Lock, put and unlock, allocated, 8 B to 40 KB | 13 | 1.2, and 0.40 us for 8 B | Claims |
| A shared lock, a get and an unlock | 67 | 1.3 | Claims |
| All ranks contend for one lock | 24 | 2.6 | Claims |
| `MPI_Win_lock_all`, allocated and created | 29, 18 | 1.1, 1.2 | Claims |
| An accumulate and a flush, allocated, 8 B to 5 MB | 4.6 | 1.7 | The lock and the operators |
| A put with gaps | 3.8 | 1.8 | No list for evenly spaced blocks |
| A compare-and-swap, and a fetch and add | 2.1, 2.8 | 0.8, 1.8 | No plan for one element |
| Post, start, put, complete and wait | 4.1 | 1.5 | Rings |
| A put and a flush, created, 8 B to 5 MB | 3.9 | 1.5 | Rings |
| A get and a flush, created | 2.6 | 1.1 | Rings |
| A fetch and add, created | 2.1 | 0.7 | Rings |

## What stands in the way

- **`MPI_Win_flush_local`** takes 2.3 to 3.3 times Open MPI's time for 8 B. [The manual](../docs/mpi.md#windows) promises that it waits for the target, so it costs a round trip. Putting that wait off until the rank's next message would keep the promise for all that MPI can see, but not for a program that signals through a file or shared memory.
- **`MPI_Win_lock_all` between machines** took 4 to 6 times, and its messages grew with the square of the job. It promises to hold every lock when it returns, where Open MPI asks only at the first access. A lock that stays with its last holder would spare the messages, but an exclusive request would then wait for ranks that have nothing to do with it. It is now [taken in batches](lock-all-in-batches.md).
- **Long or many accesses to a created window, and gets with a request between machines,** are the agent's transfers, at 2 to 10 times, and once 29.

## A second look

These are us on four cores of a busy host, as medians of five or seven alternating runs. Each change was timed by itself.

| Change | Case | Before | After | Open MPI |
|---|---|---|---|---|
| A wait looks at the rings 16 times between two steps of all MPI. 64 times were no better, and 32 were kept. | A put and a flush of 8 B, created, 1x4 | 7.8 | 4.1 | 2.5 |
| | A put and a fence | 10 | 4.3 | 3.3 |
| | All ranks contend for one lock, allocated | 7.7 | 5.1 | 2.4 |
| Records up to 512 KB, and for bursts between machines too | A put of 270 KB, 2x2 | 545 | 260 | 175 |
| | A lock, a put of 48 KB and an unlock | 199 | 96 | 86 |
| | Each of 64 gets of 39 KB | 108 | 68 | 27 |
| Records of any length: not kept | A get of 5.8 MB | 6,300 | 9,700 | 3,700 |

A slow link or a busy host made every answer late, and the pair then stayed with transfers, at 200 to 300 us for 8 B to 45 KB. An answer now says whether its target was waiting, and then never counts as late.
That cliff didn't show in the runs that compared the two, so its gain is argued.

`MPI_Win_flush_local` stays a full flush, and the root of a short `MPI_Ibcast` still waits for arrival. Each is a promise of the manual: without the second, two members that both take themselves for the root could all succeed.
An access of 8 B to an allocated window takes 0.1 us against 0.03, a third of it in the mutex that it shares with the windows' thread.

The sweep's 280 cases of collectives, communicators and windows were then timed on a host of their own, with the three layouts side by side on eight cores each. These are medians of three alternating runs, over Open MPI's. Rows that no change touches moved by up to a third at 4x2.

| | 1x8 | 2x4 | 4x2 |
|---|---|---|---|
| Geometric mean, before and after | 1.13, 1.11 | 1.41, 1.31 | 1.66, 1.36 |
| Cases over twice | 65, 54 | 79, 62 | 96, 63 |

The worst that are left: an allreduce in each of 64 groups at 1x8 takes 10 times, as only 24 have a segment. A scatter of 670 KB there takes 12 to 15 times, and its profile is mostly page faults, probably the first touches of each new root's pool.
`MPI_Win_lock_all` between machines takes 3 to 7 times, and accesses of several MB two to three.
