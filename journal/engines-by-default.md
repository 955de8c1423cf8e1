# Engines by default

**Decision.** An agent has [an engine](several-engines.md) for every 16 ranks that have cores of their own, once it has 48 such ranks: three for 48, and eight for 128.
The first choice was two from 32 ranks on. But one engine is full only at about 45, and at 32 a second one made the ordinary step slower. So the default now starts beyond the largest machine that was at hand, and has run only as `ORRERY_ENGINES` stages it.
**At 2 x 16 the default is still one,** which misses the heavy step's target of 500 ms. `ORRERY_ENGINES=2` about meets it, but slows the ordinary step.

The number is lowered so that a job has at most 1,024 engines, about the most agents that have been failed together on real machines, and so that all links fit the limit on descriptors.
It is one if `--listen` names a port, since a firewall may pass no other. These three rules are argued.

## The steps

Milliseconds added, in three runs each on quiet virtual machines of 32 EPYC cores. The switches are in 3bec76cf.

| At 2 x 16 | Heavy | Ordinary | Short |
|---|---|---|---|
| One engine | 710, 662, 696 | 78, 81, 80 | 5.3, 5.3, 5.3 |
| One, and no owner is asked for a read | 751, 759, 802 | | |
| Two | 457, 502, 526 | 91, 88, 94 | 5.0, 4.4, 5.4 |
| Two, and no owner is asked | 412, 415, 415 | | |
| The same with `ORRERY_OFFLOAD=always` | 396, 435, 422 | | |
| Two that behave as on a large machine | 400, 425, 413 | 95, 94, 99 | 4.8, 4.5, 5.0 |
| The same, and no owner is asked | 333, 359, 352 | | |
| Three, and no owner is asked | 356, 370, 363 | | |

**Of the 200 ms that two engines had seemed to lose, 80 are the reads that owners answer.** With one engine those gain as much, and a rank can't see which case it is in, so they stay.
Saturation costs nothing. The rest did not show again, and was probably the noisier host.

An engine with eight cores doesn't count as a large machine, whose batches are shorter and whose ranks are nicer. Counting the whole machine gains another 80 ms. It was left out, since so nice a rank
needs the agent to have many cores to move to, and promise 5 was not measured with it. The default's engines have 16 cores, and count as large anyway.

A second host was slower and noisier.

| | Heavy | Ordinary | Short |
|---|---|---|---|
| 2 x 16, one engine | | 96, 94, 89 | |
| Two | | 99, 104, 92 | |
| Two as on a large machine, with batches of 600 us and two copy workers at once | 606, 514, 533 | 92, 96, 93 | |
| The same with batches of 1 ms and three workers | | 116, 112, 118 | |
| 1 x 32, one engine | 757, 762, 617 | 56, 54, 55 | 4.3, 3.7, 2.9 |
| 1 x 32, two | 570, 505, 453 | 70, 74, 63 | 4.5, 3.6, 3.4 |

So longer batches may hide the ordinary step's loss at 2 x 16, but that is one tuned point, and its heavy step was over 500. **At 32 ranks two engines take 200 ms off the heavy step, and add 14 to the ordinary one.**
There half of all traffic passes between the siblings, by TCP. In a job of many machines far less does.

## Long messages between siblings

The receiver's engine tells its rank to take chunks, and sends `push` to the sender's engine. That starts its own rank, or answers `decline`. Waiting for a yes first would have cost every message a round trip.
One engine takes the same path without the frames.

**The first version declined half of the messages,** as `push` could come before the acknowledgement of the envelope. It now implies that, as a fetch does. Since then 3% of the bytes of a ping-pong of 1 MB go by TCP.
On two cores of a loaded host it takes 490 and 503 us, against 771 and 933 on lanes, and 399 and 349 within one engine.

The table is of the first version. It has microseconds, as the median of three runs of `orrery bench features`, with all ranks at work.

| | 1 x 32, one engine | Two | 2 x 16, one | Two |
|---|---|---|---|---|
| A ring of 8 B | 1.5 | 1.4 | 4.5 | 4.4 |
| Ping-pong of 40 KB, to the other half of the job | 33 | 34 | 63 | 59 |
| The same of 0.9 MB | 862 | 1,030 | 1,443 | 1,250 |
| A ring of 1.2 MB | 2,117 | 1,917 | 1,831 | 1,970 |
| An allreduce of 8 B | 5.8 | 4.9 | 18 | 18 |
| The same of 1.3 MB | 3,090 | 2,746 | 2,808 | 2,868 |
| An all-to-all of 1.1 MB | 44,541 | 38,655 | 44,991 | 45,410 |

Ping-pong of 8 B took from 1 to 37 us with either number, so it shows nothing. These are the native calls, and MPI was not timed. Buffers of Orrery's allocator, and ranks that compute, still take lanes over TCP.

## One port for all engines

With a window each, engines shared the port equally, whatever their transfers. `bench/shaped.sh 0.5 2 deadline --ranks-per-machine 8 --scale 0.1 --case many_senders` shows that. The figures are the worst time over its bound, on four cores of a loaded host.

| | The batch of blocks | Halos |
|---|---|---|
| One engine | 0.29, 0.28 | 0.65, 0.40 |
| Eight, with a window each | **1.56, 2.64** | **1.20, 1.29** |
| Each uses the part of its window that its transfers are of the machine's | 0.94, 0.82 | 0.54, 0.64 |
| Besides, a late one waits while it has more than the average for each transfer (chosen) | 0.66, 0.81, 0.70 | 0.51, 0.67, 0.63 |

The engines share only two counts for each direction. One window under a lock was not built, as an engine would have had to wake the others. The margin stays smaller than with one engine, since each may always have one slice under way.
What is sent unasked is now divided by all pairs of engines, and traffic between siblings takes nothing of the port.

## The fault plans

On four cores of a host with a load of about 100, `short` and `neighbours` had no violation with `ORRERY_ENGINES=4`, nor had `short` and the two jobs `engines*` with 2.
**In `short/lost-leaver` with 4, seven transfers of the job's first 0.15 s were late, by up to 1.21 of their bound.** With one engine the worst was 0.72. More first contacts on crowded cores are the likely cause, which is not proven.

## Suspensions and losses

A sibling has been paused whatever other machines did, so it is a witness only if there is no other. Each machine has one vote. An agent prints one line for the loss of a machine.

`simulate --pairs --engines --leavers --seed 146` was reported to fail. It passes before this change and after it, as do the first 1,200 seeds, so its cause is not known.

## What stands in the way

- **The detector and the links count engines,** since the load on each follows that number. So nine machines of 128 ranks are a large job, and five may have over 32 links. A filter that passes only acknowledgements is then found after 15 s.
- 500 machines get two engines each. Eight would need one connection and one lease for each pair of machines.
- Siblings talk by TCP. A stream in memory and a copy in place of their lanes are the likely cure for the ordinary step.
- No machine of over 32 cores was measured, and the simulation gives each engine a port of its own.
- `orrery status` lists a machine's operations engine by engine.
