# Hosting the matcher in the library

## The problem

The matcher has moved [from the agent into the rank](matching-in-the-rank.md). The agent was always there to run it, never waited for a page, and could always say what a rank was
waiting for. The library must now do all three, in a process whose own threads may compute for minutes, and without taking time from that compute.

## Who runs it

Any application thread that posts a receive, tests or waits runs it, under the session's lock. Otherwise the agent calls the progress thread.

| Option | |
|---|---|
| Call it for every record | Argued only. A Larkspur rank gets thousands of halos a step, and a wake-up costs it about 20 us. |
| A timer in the rank | Argued only. It ticks without traffic too, or a request to send waits for a long one. |
| **The agent calls it for records that have lain for 4 ms, and sooner for urgent ones** | Chosen. The agent knows what is in the ring, and did the same for payloads before. |

A record is urgent if another rank waits for the answer, or if the rank has an unfinished task. No call is needed while a thread waits in the library, which it says in a shared word.
A thread that tests in a loop sets no such word. So each look sets a flag, and the agent gives a rank with that flag 200 us before it calls. A rank that has gone to compute pays that once.

## Slow pages

The progress thread copies every payload without the lock. An application's thread copies under it, as a second round of locking would be paid by every message. The post has touched the first 8 KB.
For a longer payload it asks `mincore`, and leaves the copy to the progress thread if a page is absent. A single-threaded program therefore still gets its errors while a page is stuck.

That hand-over first woke the progress thread under the lock. It took the caller's core and spun, so 16 KB into untouched memory took 148 and 162 us one way, on two cores of a busy host. Waking it after the unlock gave 35 and 36 us.
With the matcher in the agent it was 31 to 35. Touched memory takes 15 us instead of 24.

While the progress thread is stuck, the watchdog runs the matcher, so that blocks are still fetched. It copies nothing and finishes no request. A second progress thread would have done more, at the price of a thread for every endpoint.

## Status

| Option | |
|---|---|
| Ask the rank | Exact and free, but a stopped rank doesn't answer. |
| The agent follows the matcher's pointers | It would have to know every container, and distrust it. |
| **Receives in a shared table, and messages listed by the watchdog** | Chosen. A post writes 40 B. The messages are at most 125 ms old, and the agent adds those that are unread in the ring. |

A table indexed by request was the first idea. Numbers are reused newest first, so after a burst a lone receive would have had one beyond the table.

## Results

`orrery bench larkspur` on 3 x 8 ranks, median of the time that a step adds, and `orrery bench latency`. The two commits ran alternately on a 32-core EPYC virtual machine, in two series of three runs.
Waiting ranks lent their cores only in the second.

| | Matcher in the agent | In the rank |
|---|---|---|
| Full step, first series, ms | 104, 95, 107 | 104, 100, 99 |
| second series | 109, 112, 335 (a busy host) | 108, 99, 98 |
| Short step, first series, ms | 4.7, 4.9, 5.4 | 4.4, 4.6, 4.6 |
| second series | 4.7, 4.5, 6.2 | 4.2, 4.2, 3.7 |
| **Reference step,** first series, ms | 9.3, 8.9, 8.2 | **12.3, 11.9, 11.4** |
| second series | 8.5, 8.2, 26 (a busy host) | **11.8, 12.6, 12.4** |
| 16 B within a machine, through an agent with a spare core, us | 0.96, 0.87, 0.85 | 0.80, 0.44, 1.37 |
| The same with no spare core | 6.7, 6.2, 6.9 | 7.8, 7.7, 7.5 |
| 16 B between machines, no spare core | 26, 26, 26 | 26, 26, 33 |

The reference step has lost 3.5 ms of 415. The guess was that the progress thread's wake-ups cost that, but calling it after 16 ms instead of 4 gave 11.8, 14.0 and 43.
What is left to blame, without a measurement, is that the rank now does the matching and copying which the agent did on a spare core.

On a host that other work kept fully busy, a loop of 64 operations at a time gave these medians, over seven runs: 66 to 125 ns to post a receive, 14 to 27 ns to wait for a finished one and drop it,
93 to 206 ns for the whole receive of an unexpected message, and 86 to 160 ns for a probe that finds nothing. A profile blamed three stalled loads in copying the completion. Filling it in place gained nothing that alternating runs could show.

All threads of an endpoint share its one lock and its one matcher. Their total rate is therefore about one thread's, and a thread that needs more opens an endpoint of its own.
