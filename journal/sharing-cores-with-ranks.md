# Sharing the cores with the ranks

**Decision.** The agent keeps an account of what it has taken from the rank on each core, and gives each piece of work to the cheapest core.
It has one copy worker for each core, and under load it serves small operations in batches. This replaces guests, the strain detector,
the 6 ms rotation and the 60 us nap. It is the agent's half of the design for full machines. Matching in the rank, the other half, is not built yet.

## The problem

With a rank on every core, the Larkspur step took about 1.26 times its compute, and the short step (10 ms of compute) took 19 ms, against Open MPI's 15.
A profile of two machines of four ranks on a Xeon showed 417 ms of CPU time per machine and step beside the compute: 191 in two movers, 131 in the control thread
and 95 in the ranks' splice threads. In the short step the mean rank lost 2.7 ms and the worst 6.2, because a thread stayed on one core for 6 ms.

A throw-away prototype, which keeps none of the promises, had shown what is possible. It is the yardstick below.

## How it was measured

Unless a line says otherwise, a figure is the median step in ms of three machines of eight ranks on a 32-core EPYC virtual machine, in three alternating runs
of 6 or 7 steps (100 for the short step). **Such short runs vary by about 10 ms, and different hosts by 20,** so only the large differences mean anything.
Commit 26b0605 has a switch for each choice, and 6f3129f removes them. [docs/results.md](../docs/results.md) has the longer runs of the final code.

## What was found, in order

**1. Every connection was still paced by BBR's timers.** After the first rewrite, a third of the copy workers' time was in starting and running high-resolution timers
under `tcp_write_xmit`. Orrery switched to cubic after `connect` and `accept`. On loopback the connection is open by then, BBR has asked for pacing, and the
switch doesn't undo that. With the choice made before connecting, and on the listener, the workers' time fell from 97 to 40 ms a step (Xeon, 2 x 4 ranks).
Every earlier figure "on cubic" from such a host had this cost.

**2. Spreading the work was not enough: the reads were left over.** The first version balanced the cores well (the worst rank lost 77 ms, the mean one 69), and its step was
539 to 559 ms, against the prototype's 479 to 491. Each rank has 200 ms for chains of 250 reads, and 75 ms of them remained when the compute ended.
I first blamed idle cores that wake slowly, and let waiting ranks poll for longer. That changed nothing. Counters in the control thread then showed it using
285 ms of CPU time in a step, four times what it did on the Xeon with half the ranks. 105 ms of that was the burst of halos, in which it fetched each payload with a system call.

**3. So work was taken off the control thread.** Payloads that find the agent behind now go into bounce buffers that it has mapped, and ranks
[read their neighbours' regions themselves](reading-a-neighbours-region.md). Its time fell to 160 to 175 ms.

| Ranks at their usual priority | Full step | Reads left at the end, ms |
|---|---|---|
| Both | 516, 496, 507 | 47, 38, 40 |
| No direct reads | 524, 518, 511 | 62, 53, 53 |
| No bounce buffers | 523, 528, 522 | 59, 58, 55 |

**4. The control thread was often preempted in mid-round,** for 120 to 140 ms a step. A time slice of 700 us instead of 100 halved that, and one of 2 ms cut it further, but each made the thread
wait longer after it woke. The steps were 492 to 503 and 504 to 520, against 496 to 516. What helped was to keep lowering the ranks' priority, which I had hoped to remove: 482 to 490 with the slice of 100 us.

## Each mechanism switched off

This was a noisier host, on which the prototype took 483, 480 and 473 ms, and 13.5, 13.4 and 13.8 for the short step.

| | Full step | Short step | Reads left, ms | Verdict |
|---|---|---|---|---|
| Everything on | 508, 501, 513 | 15.9, 15.0, 15.9 | 21, 18, 28 | |
| The control thread stays on one core | 657, 611, 629 | 19.4, 18.8, 21.0 | 22, 18, 20 | Moving stays. |
| No batching | 520, 532, 494 | 15.5, 15.8, 14.8 | 0 | Stays. The mean rank loses 76 to 88 ms without it, and 69 to 73 with it. |
| Batches every 600 us, not 400 | 512, 519, 499 | 14.9, 15.0, 15.0 | 36, 37, 32 | No gain. |
| Ranks keep their priority | 503, 521, 510 | 15.5, 14.8, 15.1 | 40, 48, 46 | Stays, on the evidence of two other hosts (10 to 20 ms). Here it is within the noise. |
| Local blocks are staged by the agent | 508, 515, 481 | 15.3, 15.5, 15.1 | 16, 23, 15 | See below. |
| No direct reads | 503, 521, 500 | 14.8, 15.9, 14.8 | 31, 37, 31 | See below. |
| No bounce buffers | 522, 515, 494 | 15.3, 15.1, 15.5 | 44, 37, 32 | See below. |

**The last three can't be told from the noise in this table.** Direct reads and bounce buffers stay because they leave fewer reads at the end in every run, and because of the table above.
The single local copy has shown no gain in a whole step. It should be worth about 4 ms, which needs longer runs to see. A lone local block went from 12 to 18 GB/s, but the new workers have a part in that.
Head starts, first-use timing and prefetching have not been switched off yet.

## Choices that were argued, not measured

- **Workers don't wait on the sockets.** If each did, the kernel would choose the core. So the control thread and the workers that finish a turn hand the lanes out.
- **A local block goes through two pipes, not through `process_vm_readv` in the receiver.** Both take one copy. With pipes no rank needs permission to read another,
  and the agent can take a piece back from a stopped rank by emptying its pipe, as it already did for TCP. A receiver that was stopped inside its own copy could write after the receive had failed.
- **The control thread doesn't poll on a waiting rank's core.** When that rank resumes, a thread that has yielded waits for a whole time slice, and no rank rings for it. This is one reason why
  a small exchange on a full machine is still slow.
- **The load is the number of operations that a round finds,** not their rate. One fast chain of reads has a high rate, and would be slowed twentyfold by batches.

## What got worse on the way

- Direct reads took the reference step from 1.015 to 1.026 to 1.031, because a system call on the rank's core replaced work on a spare one. They are now off where spare cores are enough.
- Sending tiny payloads only through bounce buffers halved the rate of local bursts, as the agent's shortcut needs them in the ring. They now go both ways.
- A worker waited 8 ms for each of a stopped rank's eight splice threads in turn. It now waits for one.

## What is left

The mean rank loses 63 to 73 ms, where the prototype's loses 48 to 53. The difference is about the control thread's time: it still matches every halo, for local pairs too, and its
tables move with it from core to core. The short step suffers most, since the burst of halos is one long round on one rank's core.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Threads

| Process | Thread | Does |
|---|---|---|
| agent | control | Holds the **engine lock** and runs the engine, unless a polling thread does, so the core needs no lock of its own. It makes the engine's copies, and hands ready lanes to the copy workers. |
| agent | polling | One on each core of a machine that has no spare one. It runs the engine or moves slices [while that core's rank waits](../docs/data-path.md#lent-cores). |
| agent | stand-by | Three sleep, and one of them [takes over](../docs/data-path.md#copies-without-the-engine-lock) if the control thread is stuck in a copy, or no rank lends its core any more. One more is started for each that is stuck. |
| agent | copy workers | Move the slices of the bulk lanes, and [help a saturated engine](../docs/data-path.md#dense-machines). There is one for each core that the agent may use, but only three at a time, or one for every four cores, interrupt computing ranks. The others get past one that is stuck. |
| agent | unmapper | Unmaps the arena of a rank that has gone, since freeing it can take seconds. |
| rank | the application's | Post commands, run the matcher and take reports. |
| rank | progress thread | Runs the matcher, places payloads and advances composite requests while the application makes no call. It copies without the lock, unless the message is short and its buffer is in memory, so a slow page holds back only the news of that message's sender. |
| rank | step thread | Advances a collective in the progress thread's place if it has the application's operator or a buffer of 16 MB, since such a step can take long. The post of the first starts it. While it is busy, or if the system refuses it, the progress thread takes those steps. |
| rank | watchdog | Shows that the process is alive, ends an agent that has gone silent, and attaches to its successor. It lists unmatched messages for `orrery status`, and runs the matcher while the progress thread waits for a page. |
| rank | couriers | Sleep until a copy worker wants one system call made on the rank's pages. There are eight, or one where the kernel places the agent's threads, or fewer if descriptors or threads are short. |
| rank | pager | Faults in a page that `/proc/self/mem` can't wait for. The watchdog starts it when the agent first asks. If it is in a fault, it outlives its endpoint. |

A step is as slow as its slowest rank, so it matters whose core pays for the agent's work. `agent::Cores` keeps an account for each core. Work goes to a
spare core first, then to the core of a rank that is waiting in the library, and then to the core whose rank has lost the least time.

| The machine has | The control thread | Copy workers | A waiting rank |
|---|---|---|---|
| Spare cores | Polls on one of them, until 20 ms after its last work. It copies small pieces when no worker is free. | Use computing ranks' cores too, if there are more than four of those for each spare one. | Polls for 20 ms, and offers its core after 1 ms. |
| A rank on every core | Sleeps, and moves to a cheaper core after 1 to 3 ms of work. | Use every core but the one that runs the engine, in turn. Of two cores they use both, while the engine needs under a fifth of its own. | Polls for 20 ms, and lends or offers its core after 2 us. One that watches a short cut [lends it only briefly](brief-loans.md#the-design-in-detail). |
| Any other layout | Sleeps, and the kernel places it. | Are six, which the kernel places. | Sleeps, but polls for 50 us first while pair rings carry all its traffic. |

A control thread that sleeps wakes for each arrival while the load is light. Under load it serves everything in one round every 80 to 400 us, unless a rank is waiting.

- No call is needed for an operation to advance. A waiting thread spins, yielding its core, as that table says. It sleeps sooner if the agent wants its core for a large transfer.
