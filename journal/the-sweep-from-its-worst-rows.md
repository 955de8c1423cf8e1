# The sweep, from its worst rows down

**The problem.** Over a sweep of MPI's features, Orrery should take 0.8 of Open MPI's time by the geometric mean, and no case twice. **That is missed by far.** A few kinds of row were mended, and this page says what the others need.

"Busy" figures are in us, on four cores of a busy EPYC virtual machine, as the best of two or three alternating runs. One build varied there by up to a factor of two.
"Quiet" ones are from a 32-core machine of the same make, with three layouts side by side, and the best of three runs of each case.

## Where it stands

The later build had all the trials of this page but the wait for window. It also had the other changes of its day, such as MPI's requests without a common lock.

| Quiet, 452 cases each | 1x8 | 2x4 | 4x2 |
|---|---|---|---|
| Over Open MPI's time, 8a1d6b61 | 1.25 | 1.19 | 1.41 |
| The later build | 1.30 | 1.27 | 1.33 |
| Cases over twice | 104, then 106 | 95, then 98 | 119, then 101 |
| The cases of 8 B alone | 1.94, then 2.16 | 1.00, then 1.10 | 1.24, then 1.16 |

So the mean has not moved. The full Larkspur step took 490 to 504 ms before, and 492 to 497 after. The short one took 14.6 to 14.9, and 14.9 to 15.1.
A second comparison, of d7cc76e4 by the medians of three runs, gave 1.24, 1.17 and 1.37 against 1.30, 1.34 and 1.57. The first run of the older build was disturbed, so part of that gain is noise.
There the full step took 486 to 500 ms against 484 to 489, and the short one 14.3 to 14.8 against 14.2 to 14.7.

## What was kept

| Change | Case, busy | Before | After | Open MPI |
|---|---|---|---|---|
| The last eight blocks of 64 KB to 2 MB for packed copies are kept. `free` gave them back to the kernel, so each message faulted its pages in again. | A vector of 900 KB, 1x4 | 2,469 | 491 | 457 |
| | The same, 2x2 | 3,508 | 1,804 | 816 |
| Records through a ring, up to the origin's budget | A put of 1 MB, 1x4 | 700 | 183 | 365 |
| A long post counts as being in the library, and a full ring waits for a receiver that is | 300 KB to each of three ranks, 1x4 | 191 | 133 | 222 |
| | 16 messages of 100 KB, each, 1x4 | 41 | 27 | 28 |

On the quiet machine, at 1x8, the put went from 4.4 to 5.4 times Open MPI's time to 3.3, and the last two rows gained nothing.
Two more changes were not timed by themselves. Chunks are not given up while the partner is in the library, and a buffer that an offer has just been judged by is not asked about again.

### Windows

A put of over 512 KB into shared memory used a loop of vectors, as `rep movsb` had been [up to three times slower](windows-in-shared-memory.md) at one alignment.
On this processor the instruction was as quick or quicker in 15 of 16 trials of size and alignment: 10 us against 13 for 670 KB, and 2,056 to 3,355 against 3,022 to 3,538 for 40 MB. So the loop has gone. The older processor was not tried again.

## Blocking programs passed for ones that overlap

A loop of `MPI_Sendrecv` of 300 KB showed the agent in its profile. The guess was that offers failed. Counters showed that few did, but that half of the sends made none, and up to nine tenths in bursts.
`TestPolicy` had taken the thread for one that [overlaps](brief-loans.md), since a stretch of over 1 ms had followed a failed test. The test was MPI's own look for news, once in each tick. The stretch was a run of offers, or of waits that ended within their quick looks.

Now a `PassingLook` marks a layer's own tests, and offers and quick waits count as waits. It is a public class only because MPI is built on the public interface.
This alone was timed on four busy cores, as medians of three alternating runs. The quiet figures have the next section's change too, and are medians of nine with nothing else running.

| Case | Busy 1x4, us: before, after, Open MPI | Quiet 1x8, over Open MPI: before, after |
|---|---|---|
| 330 KB to each other rank | 947, 377, 646 | 3.2, 2.3 |
| 90 KB to each other rank | 137, 131, 175 | 2.5, 1.6 |
| 16 messages of 250 KB, each | 347, 94, 123 | 2.9, 2.1 |
| `MPI_Alltoallv` of 230 KB | 710, 426, 463 | 2.5, 2.1 |
| A ring of 300 KB | 171, 122, 178 | 1.3, 1.1 |
| A ping-pong of 380 KB | 162, 109, 158 | 1.5, 1.6 |

## Failed tests

A reading of the clock takes 30 ns, and a failed test in a loop made three. Now it makes one, or two if it has sockets to look at. `MPI_Test` and `MPI_Iprobe` run Open MPI's progress loop only once in a tick, unless a collective, a window or a freed receive needs it. That loop had made a second test.
In a long loop on busy cores, `MPI_Test` went from 0.25 to 0.12 us, and `MPI_Iprobe` from 0.55 or more to 0.25, at best. Open MPI takes 0.02 and 0.05.
The sweep's 200 vain probes went only from 10.5 to 8.1 times Open MPI's time. They follow a barrier, so they probably still look at the work bell.

## The sweep after both

| Quiet, 432 cases each, through MPI | 1x8 | 2x4 | 4x2 |
|---|---|---|---|
| Over Open MPI's time, 8a51f024 | 1.27 | 1.42 | 1.66 |
| With both changes | 1.19 | | |
| With the aligned copy too | 1.32 | 1.37 | 1.45 |
| Cases over twice, in that order | 97, 87, 99 | 110, 92 | 149, 104 |

These are medians of two to four runs, with four jobs side by side. The last two builds differ by a tenth even at 8 B, where they run the same code, so the gain in the mean is within the noise.
The full Larkspur step took 512 to 538 ms before, and 510 to 519 after. Through MPI it took 539 to 860, and 538 to 559.

**One run at 1x8 with both changes had not ended after 120 s,** where 25 are usual, and left no log. The cause is unknown. Another 17 there, with a debugger standing by, and five at 1x4 all ended in time.

A second search found no hang in 18 more runs with new seeds. The 13 that mostly ran alone took 20 to 30 s. Those that shared them with a second job took up to 92 s, so shared cores may explain the one run, but that is not shown.
Loops of only `MPI_Test` or `MPI_Iprobe` also ended beside file requests, generalized requests, `MPI_Comm_idup`, nonblocking collectives, passive windows, buffered sends and a lost rank.

## What was taken out again

| Trial | Result |
|---|---|
| **Direct messages of up to 2 MB,** which only a waiting receive may take, so that no budget has to hold them. It is in 2170bc1f. | Busy, 2x2: 1 MB one way took 324 against 743, and Open MPI 360. Over 28 cases of 670 KB to 2 MB the mean went from 1.94 to 1.51. Quiet, the rows of 1 to 3 MB went from 1.40 to 1.46 at 2x4, and from 1.80 to 1.67 at 4x2, as did all others. |
| A long post reads its acknowledgements while the window is full. It is d1351167. | 1.305 before and 1.311 after, over 37 cases. Streams leave their connection because the receiver declines, and not for want of window. |
| Records of any length between machines, and a step between two long puts, so that both ends take what arrives | Busy, 64 puts of 40 KB took 33 against 54. Quiet, they gained nothing, and a put of a vector became about twice as slow, since each short record left by itself. |
| Between machines, a get of 16 to 64 KB is always a read | Busy, 64 gets of 40 KB took 35 each against 58. Quiet, in d7cc76e4, they took six times as long as on Open MPI, which is more than before. |
| The guarded copy aligns its target, and so uses `rep movsb` for any buffer of 2 KB or more. It is b9ef09ef. | Between two bare threads, 100 KB took 1.2 us against 2.0 to 2.3. Quiet, 34 cases at 1x8 went only from 1.43 to 1.40, and [an older processor had lost by it](long-messages-through-rings.md#the-copy). |
| Link-time optimization of the library | GCC 12 had not finished the link after 18 minutes of CPU. The functions marked `flatten` may be why. |

The long direct messages are the most promising. Their gain has yet to be shown on a quiet machine, with cases that outlast the growth of the window.
They also make each connection's buffers four times as long, no random simulation grows a window far enough to send one, and a conformance test counts on a send of 1 MB not being copied in its post.

## What stands in the way

| Kind | Over Open MPI, quiet | Cause |
|---|---|---|
| 8 B within a machine, in messages, probes, tests and the collectives made of them | 2 to 10 | Instructions. The profile is flat: no function but the spin has over 5%. A failed `MPI_Iprobe` still makes a request. |
| Over 512 KB between machines | 1.4 to 4 | A traced slice of 128 KB took about 120 us of CPU: 35 to read the rank's memory, 40 to send, and 45 for the courier to receive. With a rank on every core, nothing hides that. |
| A receiver that probes for synchronous sends | 4 to 30 | It declines every offer, so each message takes several turns of the agent. It needs [an offer that outlasts its post](synchronous-sends-between-machines.md#what-stands-in-the-way). |
| Short collectives with a request and a root, and sparse ones | 4 to 12 | [They wait for all members](mpi-calls-that-are-still-slow.md#a-second-look-at-communicators-and-all-to-alls). |
| An allreduce in each of 64 groups | 5 to 7 | Only 24 have a segment. Each takes 272 KB of the 16 MB that offers and staged messages need too. |
| `MPI_Win_flush_local` and `MPI_Win_lock_all` between machines | 4 to 9 | Both wait for an answer, which Open MPI leaves out. The manual promises that of the first. |
| Bursts of 40 to 300 KB at 1x8 | 1.6 to 2.6 | Argued: two copies where Open MPI makes one, and an offer's two don't overlap. |
| Puts of 300 KB between machines | 2 to 4 | Not found. |
