# Measuring a step

The step ratio steers the whole project, so a flaw in how it is measured would steer it wrong. These are the places where
Larkspur's description left a choice, and where the obvious way would have given a wrong number.

## The compute's CPU time

**The problem.** A chain of 250 dependent reads must advance between pieces of compute, so the pieces are 50 us, 8,000 to a
step. The ratio's denominator is the CPU time of those pieces alone.

- **The thread's CPU clock around each piece.** It is a system call, measured at 388 ns against 35 ns for the wall clock. Two for
  each piece make 6.2 ms a step: half of the 12 ms that the median target allows, spent on measuring.
- **The wall clock around each piece.** Cheap, but a piece during which the agent took the core would count as compute, so the
  crowded setting would flatter us exactly where we do harm.
- **The wall clock, less the time that the thread didn't run.** That time may have been spent asleep inside a library call, and
  subtracting it from the compute would punish a peer that waits for its progress thread's lock.
- **Chosen:** the same, over windows of 1 ms, but never less than the window's fastest piece times their number. Both are lower
  bounds, so the ratio can err only upwards.

| 8,000 pieces, three runs each | Estimate, ms | Thread's CPU clock, ms | Wall clock, ms |
|---|---|---|---|
| A core of its own | 383.9, 397.2, 390.1 | 385.4, 398.6, 391.7 | 392, 415, 402 |
| Shared with a spinning process | 398.7, 406.4, 409.1 | 405.5, 412.9, 416.4 | 826, 828, 859 |

So the floor of the ratio is about 1.004, and under heavy sharing it reads up to 1.8% high. The same work took from 385 to 445 ms
of CPU within one minute on a busy virtual machine, which is why the ratio divides by each step's own compute, not by 400.

## Late receives for blocks

**The problem.** A tenth of the receives are posted after half the compute, and 200 ms of the compute, anywhere, are silent. The
silence always covers the middle, so the late receives are posted when it ends: between 200 and 400 ms. A 256 MB block whose
receive is posted at 390 ms can't be hidden, and can't be sent ahead either, as a rank keeps only 8 MB of unexpected payload.

The table gives the ratio of an ideal library over 600 steps of the real plan: each block starts when its receive is posted, has a
stream to itself, and nothing else costs anything. The median is 1.000 in every case.

| Ideal p99, with each block moving at | 1.5 GB/s | 3 GB/s | 6 GB/s |
|---|---|---|---|
| Any block's receive may be late | 1.41 | 1.19 | 1.08 |
| Late only where 100 ms of compute remain | 1.17 | 1.00 | 1.00 |

One TCP stream gives 3 GB/s at best. Read the first way, the p99 would measure the plan's dice, and its target of 1.08 would be out
of any library's reach. The other ways out each drop something that matters:

- **Only halos are late.** Then no request-to-send ever waits for its receive.
- **The silence ends by 300 ms.** Then every rank calls the library all through the last quarter, and no rank is silent to the end,
  which is the case that background progress exists for.
- **Late blocks only on the half of the ranks whose silence ends by 300 ms.** A late 256 MB block then needs up to 2 GB/s beside the
  other traffic to meet the target. This was the default at first.

**Chosen: the first, literal reading.** Each way out picks the workload to suit the target, and Larkspur does not choose which of its
receives are late. If the target is out of reach at 3 GB/s, the honest answers are to move a block faster or to report the miss. The
gentler reading stays as `--late-blocks-with-slack`, since it shows what is left once that one effect is taken out.

## Wildcards that can be checked

With wildcards scattered freely, an any-source receive can take the message that a later named receive needs, and the step hangs on
a correct library. So the halos between two ranks go in three runs (early, any-source, late), which leaves each named receive one
right answer. The any-source ones may match in many ways, and are checked for what must hold in all of them: each source's halos
appear once, in the order sent. Tests swap two messages and flip single bits to show that the checks fail.

## A plan without a table

At 4,000 ranks, finding who sends to a rank by running every other rank's dice is 16 million draws a step for the neighbours
alone. Instead all ranks share one set of moves on a torus, so a rank's senders are its moves backwards. The cost is that every
rank gets about as many halos; `--hot-ranks` undoes that. Blocks pick a random neighbour, so their load is uneven anyway.

## Giving the peers their best

- A host name for each machine tells MPI what is local, but UCX decides by itself whom it can reach through shared memory, so each
  machine has an IPC namespace too. The driver counts the bytes on a private network rather than trust either: 83.5% for Open MPI
  and 83.3% for MPICH, against the plan's 83.2%.
- `MPI_Testsome` is given only the unfinished requests. With none left it would return without serving other ranks' reads, so an
  `MPI_Iprobe` takes its place then.
- Eight spinning progress threads on two spare cores looked like a handicap, so they are also run free on all ten. That guess was
  wrong in a first, short run on a busy host: Open MPI's median ratio was 2.00 on the spare cores and 2.16 free, and MPICH's 2.41
  and about 2.9. But MPICH served a read in 14 us with a free thread and in 35 us with a bound one (one run each), so both
  stay in the comparison, and the better counts.
