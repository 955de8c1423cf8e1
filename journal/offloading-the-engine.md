# A saturated engine

**Decision.** An agent still has one engine. Its rounds look only at ranks that have traffic. While it is saturated, it stays on one core, and copy workers make its copies for remote reads.
**That takes the heavy step from 1,600 to 1,040 ms, and misses the target of 500.** The engine's own work is not divided, so 128 busy ranks are still too many for it.

## The problem

The heavy step gives each of two agents the operations of 128 ranks: 384,000 halos and 256,000 reads. It added 1,720 ms to its compute. The same 32 ranks under four agents added 589.
A profile on an engine with a core of its own gave a third of the time to `process_vm_readv`, a quarter to sockets and checksums, and the rest to a flat list of the engine's functions, mostly for cache misses.

**The first guess was that the system calls matter most, and it was wrong.** On a full machine, a loan ends as soon as its rank has a report, which under this load is after every round.
So the engine could change cores after any round, and then had to fetch its queues anew.

## The options

All figures are ms added to the heavy step at 2 x 16, on quiet virtual machines of 32 cores with AMD EPYC processors. Each is one run of three steps, and **differences under 150 ms are noise.** Every row has the prefetches.
The commit "agent: try leaving a saturated engine's reads and sends to other cores" has all the variants, and the next one removes those that lost.

| Where the engine runs | Reads go to | Sends go to | First host | Second host |
|---|---|---|---:|---:|
| On each lent core in turn, as before | | | 2,017 | |
| | lent cores | | 1,413 | |
| | | lent cores | 1,798 | |
| | lent cores | lent cores | 1,610 | |
| On a lent core for 1 ms | | | 1,407 | |
| | lent cores | lent cores | 1,232 | |
| On a lent core for 4, or 16 ms | lent cores | lent cores | | 1,132, 1,082 |
| On the control thread, 4 ms to a core | | | | 1,194 |
| | lent cores | | | 949 |
| | lent cores | lent cores | | 1,094, 925 |
| | copy workers | copy workers | | 974 |
| The same for 16 ms, or for ever | lent cores | lent cores | | 941, 1,079 |

- **Staying on a core gains most,** and the reads some 200 ms more.
- **Handing over the sends gains nothing.** The stream's buffer may move, so the engine must first copy the bytes into lines that another core has, which costs about what the kernel's copy does.
- **Lent cores do no better than copy workers,** which exist in every layout and leave the polling threads alone.

**Several engines were built only [later](several-engines.md).** What follows was argued. Full engines with machine numbers of their own are what a node that is started as several machines has today, and their neighbours lose rings and segments.
Cells that keep those need a detector, a pair broker and budgets that span engines.

**Saturation** first went by the rate of events alone. A stencil has such a rate too, and would wait for the rank whose core the engine keeps. So the engine must also have had 64 operations under way in every round of 2 ms.

**Rounds.** A bitmap that ranks write would put one contended line on every post, and let a rank hide another's commands. So an idle session is told that the agent sleeps, and its doorbell names it. That needed no change in the library.

## The product

Three alternating runs. The earlier commit already has the shorter rounds.

| | Before | Now | Now, with `ORRERY_OFFLOAD=off` |
|---|---|---|---|
| The heavy step, ms added | 1,914, 1,607, 1,428 | 1,044, 1,039, 933 | 1,481, 1,533, 1,566 |
| The ordinary step at 2 x 16 | 160, 97, 119 | 95, 88, 80 | |
| At 3 x 8 | 94, 87, 88 | 85, 89, 90 | |
| The short step at 2 x 16 | 6.0, 5.9, 5.4 | 5.9, 6.0, 6.3 | |
| A stencil of 512 B at 2 x 16, us | 199, 167, 160 | 182, 178, 177 | |
| One engine's time for a step of 128 ranks on six cores, ms | 2,078, 2,328, 2,073 | 2,135, 1,818, 2,300 | |

The last row's agent has one core, and so offloads nothing. The prefetches alone are within the noise of the first row. In one pair of runs on a loaded host, they took a step with a core for the engine from 1,563 to 1,210 ms.

A lone read beside 8, 128 and 368 sleeping ranks costs the agent 61, 67 and 82 us on the quiet host. On a loaded one, the shorter rounds took that from 98, 113 and 190 us to 93, 108 and 115. What still grows is the tick, and the look at idle ranks' cores.

## What stands in the way

The control thread is still busy for nine tenths of the heavy step. With reads and sends both elsewhere it took 1,230 ms: 180 to copy payloads between cores, 90 to wake and be woken, 50 to receive, and over 800 in functions of which none has 40.
That is 1.3 us for an operation, and the target leaves time for about 0.9 in all. So no further offload will reach it, and only dividing the engine by rank will.

- A machine that only serves reads has no operations of its own under way, and so never counts as saturated.
- Writes and atomics are not offloaded.
- Where the kernel places the ranks, nothing is.
- While the engine is saturated, a small message waits longer, and the rank on its core gets a tenth or a quarter of that for 8 ms.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

With more than 32 endpoints, a round looks only at those that have had a command or a report in the last 50 to 100 ms. Any other rings its doorbell with its next command.

The engine of a machine with over eight ranks and cores is **saturated** while small operations come at 200,000 a second or more, and never drain. Its rate then counts for more than latency:

- No core is lent to it. The control thread runs it, and moves on only after 8 ms, so that its queues stay in one cache.
- Up to three copy workers make the copies for remote reads, in batches of up to 256 for a rank. After a slow page, the rest of a batch goes back into the queue.
  The control thread takes a batch that has waited for 150 us.

`ORRERY_OFFLOAD=off` prevents both, and `always` forces them, for tests.
