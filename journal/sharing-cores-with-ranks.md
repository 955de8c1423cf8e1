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
