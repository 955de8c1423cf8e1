# Holding a burst for one write

**Decision.** An endpoint whose bursts end in a wait holds their later messages, and writes each peer's in one call. A message that the window has no room for is held too.
[The data path](../docs/data-path.md#direct-connections) has the rules, and [brief loans](brief-loans.md#measurements) the figures.

## The problem

A [direct connection](direct-connections.md) took eight messages to a peer, since each cost a system call. The ninth sent all of them through the agent again. A burst of 40 KB messages did the same as soon as it filled the window, which then hardly grew.
One engine thread copied all those bytes while the ranks spun. And a message of 300 KB was too long for a connection, and took five times Open MPI's time.

## The options

That page had rejected batching in the rank, because something must flush for a rank that goes on to compute. All but the last of these were argued.

| Who flushes | Why not |
|---|---|
| The kernel, after `MSG_MORE` | It waits for 200 ms. |
| The agent, from the table of kept sends | It has no socket, so it would repeat them and close the connection. |
| The progress thread, on a short timer | Setting one costs about as much as the write that it saves. |
| **The next wait or test, and otherwise the progress thread's tick** | Chosen. A wrong forecast costs up to 8 ms, so holding must earn that. |

`DirectPolicy` keeps a balance. Each burst adds what holding gains, and takes off the time from its first such message to its wait, whether or not anything was held. So a program that computes after its sends never starts, and one late burst ends it.
A held message is in the table of kept sends like any other, so the agent repeats it for a stopped sender.

At first the gain of a long message was counted only when it found the window full. But after that one, the rest of the burst followed it through the agent uncounted, and the balance never turned. 64 messages of 40 KB took 176 us each, against 184 before.

## What it costs a program that overlaps

The short Larkspur step at 3x8 became slower with the changes of this page and of [brief loans](brief-loans.md). One build had a switch for each suspect.
These are three rounds on a 32-core EPYC virtual machine. The host was noisy in the first two, as the first row shows, and the switches always ran in one order.

| Switched back | Short step, ms | Other CPU in the third, s | 8 B allreduce, us | What the change was for, us |
|---|---|---|---|---|
| The commit before them, 39119017 | 16.1, 16.3, 14.4 | 0.034 | 48, 37, 33 | Halos 815, 999, 1,029 |
| Nothing | 17.1, 18.0, 16.0 | 0.046 | 39, 41, 40 | Halos 257, 124, 84. Reads 283, 255, 193. `MPI_Ssend` 1.7, 1.1, 1.0 |
| Holding, and long messages count towards a burst's limits | 17.0, 15.5, 14.7 | 0.035 | 39, 37, 27 | |
| The longer limit of a direct message | 17.8, 16.2, 15.7 | 0.043 | 61, 36, 37 | |
| Both | 16.0, 15.7, 15.2 | 0.039 | 37, 35, 35 | Halos 271, 240, 198 |
| How long a wait keeps its core | 18.1, 16.4, 15.7 | 0.043 | 42, 50, 37 | Halos 117, 102, 82 |
| Brief loans in waits | 18.1, 16.5, 15.7 | 0.044 | 47, 36, 38 | Halos 145, 91, 77 |
| Both, and the shared word for commands | 17.4, 15.9, 15.7 | 0.044 | 36, 41, 45 | Halos 82, 75 |
| Loans in tests | 17.6, 15.7, 16.0 | 0.046 | 39, 41, 43 | Reads 792, 703 |
| All of those in waits and tests | 17.8, 16.0, 15.9 | 0.045 | 30, 37, 34 | |
| Offers, and the longer waits for a ring | 17.8, 15.5, 15.4 | 0.041 | 40, 33, 36 | `MPI_Ssend` 31, 31 |
| The account of waits | 17.8, 16.0, 15.7 | 0.043 | 38, 37, 37 | |
| Everything | 15.5, 14.8, 14.4 | 0.033 | 41, 33, 34 | |

The rules for bursts are the largest part, and offers or ring waits may be another. The allreduce is too noisy here to blame anything.

## Left

- A message is copied into the pool and summed at both ends, so 300 KB stays behind Open MPI's two copies.
- A receiver keeps 512 KB of unexpected direct messages at most. A burst of long messages that comes before its receives is declined, and repeated through the agents.

A conditional form of the best switch was tried: a pause of 2 ms before a burst cancelled the credit for holding, and without credit long messages counted towards the limits.
In four alternating runs the short step took 19.1, 16.0, 16.6 and 18.6 ms with it, against 15.4, 14.9, 14.4 and 14.3 for 39119017, and 40 KB in flight at 2x4 lost its gain. So it was dropped.

## The causes of the slower short step

There were two, and both spent a computing thread's time to save a latency that nobody waited for.

- **A failed test counted as a wait.** Larkspur tests its reads 50 us after its halos, so its bursts looked prompt. Its blocks earned credit too, though most are too long for a connection. Now a burst earns nothing if its thread overlaps and goes on computing.
- **Offers.** A block of up to 512 KB was offered to a neighbour within its post, and copied twice. A thread that overlaps now makes none.

With the first mended, both commits made the same 67,000 `sendmsg` calls in 150 steps. Three alternating runs on the quiet machine, with one switch for each remaining suspect:

| | Short step, ms | Other CPU, s |
|---|---|---|
| 39119017 | 14.3, 14.2, 14.2 | 0.033, 0.032, 0.031 |
| The first mended | 15.2, 14.8 | 0.039, 0.037 |
| and no direct connections | 15.0, 14.7 | 0.038, 0.036 |
| and no offers | 14.7, 14.5, 14.5 | 0.035, 0.034, 0.034 |
| and no owner is asked for a read | 14.9, 14.8, 14.7 | 0.037, 0.037, 0.036 |
| and no loans in tests | 14.8, 15.1, 14.8 | 0.037, 0.038, 0.037 |
| and no wait for a ring that is shut | 15.1, 15.0, 15.0 | 0.039, 0.038, 0.037 |
| and long messages count towards a burst's limits | 14.9, 14.7, 14.9 | 0.037, 0.035, 0.037 |
| and all of those but the second | 14.2, 14.0, 14.2 | 0.032, 0.030, 0.032 |

The balance had a flaw of its own. While nothing was held, the writes of a burst counted as its delay. So where a write takes over 4 us, a burst of eight never earned any credit. The time in those posts is now left out.

With both mended, in six runs of each in turn, the short step took 14.1 to 14.7 ms, with a median of 14.4, against 14.1 to 14.2 for 39119017. Other CPU was 0.031 to 0.035 s, against 0.031 to 0.032. So about 2% is left, whose cause was not found.
The full step took 493, 487 and 494 ms, against 505, 491 and 492.

A long message to oneself is now copied once, into its waiting receive. That was not timed by itself. 52 KB still takes 2.4 to 3.1 times Open MPI's time.
