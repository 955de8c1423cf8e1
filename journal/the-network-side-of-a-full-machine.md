# The network side of a full machine

**Decision.** Messages are lent from 128 KB, a busy agent sends nothing above 64 KB eagerly, and only a few cores copy at once. A copy worker sleeps without yielding first,
a pipe is large only during a call, and a courier that a cpuset holds back lends from where it is. Reads get no priority over halos, and the control thread doesn't poll on a
waiting rank's core: both were built, and neither shortened a step.

"EPYC" is three machines of eight ranks on a 32-core virtual machine, in six alternating runs of 5 to 7 steps (125 to 175 for the short step). A change is the median difference
between like steps. **Two runs of the same code can differ by 10 ms,** so the time that the mean rank loses, which is steadier, is given too. "Xeon" is two machines of eight ranks on
half of a busy virtual machine. All of this was measured while the agent still matched messages.

## The profile beside the prototype's

These are ms of CPU time for each machine and step, from one `perf` run each on the Xeon. The prototype's serving thread spins whenever a rank waits, so only its system calls that move bytes can be compared.

| | Full, before | Full, prototype | Short, before | Short, after | Short, prototype |
|---|---|---|---|---|---|
| Control thread, in all | 160 | | 6.4 | 4.4 | |
| ... in user space, with matching | 69 | | 2.5 | 1.7 | |
| ... reading ranks' memory | 28 | 25 | 0.88 | 0.64 | 0.50 |
| ... writing ranks' memory | 5.5 | 0 | 0.43 | 0.11 | 0 |
| ... sending and receiving | 27 | 31 | 1.0 | 0.70 | 0.61 |
| Copy workers | 122 | 92 | 8.0 | 3.9 | 2.3 |
| Couriers | 319 | 315 | 7.5 | 5.5 | 6.9 |

The host was slower during the short step's first profile (15.9 ms a step, against 13.6), so that column overstates the gain.

- **In the full step, remote reads and sockets cost what they do in the prototype, and blocks 8% more.** The rest is the control thread's work on each halo.
- **In the short step, blocks cost 70% more.** Most are under 1 MB, which was too small to lend, so the workers staged them (4.3 ms). Those under 256 KB often went eagerly, through the control thread.
  With both changed, the short step on the EPYC is 0.33 and 0.34 ms shorter in two sets of runs, at 14.1 to 14.6 ms. The prototype took 12.9 to 13.7. Lending alone is worth 0.57 ms, so the eager rule showed no gain
  in that set. It had gained 0.3 to 0.5 ms on the Xeon, and about 1 ms on a noisy EPYC. A lone message of 300 KB takes as long as before, and one of 900 KB about a tenth less.
- **The copy itself can't be made cheaper.** Reading a pipe into cold pages took 360 to 400 ms for each GB, and `process_vm_readv` 440. Prefetching the source, the target or its page tables changed nothing.

## How many cores copy at once

`std::atomic::wait` yields a few times before it sleeps. A worker that had yielded to a computing rank couldn't be woken, and so left its next lane waiting for a time slice.
With small socket buffers, 256 MB took 211 and 232 ms (up to 0.74 of the bound), and without the yield 86 and 88. But removing it made the full step **slower**, by 8 to 11 ms in three sets of runs.
The turns and their sizes were the same. My guess is that the yield had kept workers from running together, and that copies slow each other through the memory system. I didn't measure that, but a limit on their number does help:

| EPYC | Full: change, ms | Lost by the mean rank, ms | Dense: ratio | Lost, ms |
|---|---|---|---|---|
| Workers yield first | 0 | 79.9 | 1.145 | 56.6 |
| They sleep at once | +11 | 77.8 | 1.146 | 57.9 |
| **And at most 3 (dense: 4) are at work, unless a core is idle** | -11 | 73.1 | 1.124 | 50.5 |

That was a noisy host, and the dense step in ms showed no change (+2). No other limit was tried, and a quarter of the cores on larger machines is a guess.

## Under a host's limits

| | Full step on the EPYC, ms | Open MPI, on BBR | `orrery bench deadline` before these changes, four machines of two ranks and cores on the Xeon |
|---|---|---|---|
| No limit | 479 to 506 | 600 to 635 | 0.40 |
| `tcp_wmem` and `tcp_rmem` at most 212,992 | 498 to 525 | 597 to 658 | 0.55 |
| Each rank in a cpuset of one core | 487 to 514 | as with no limit, being bound to those cores | 0.51 |
| An ordinary user with 64 MB of pipes | not run; 462 and 467 on the Xeon, where root took 490 and 473 | | 0.39 |

These steps were taken before the limit on copies at once. **With two machines of eight ranks, `deadline` fails on the busy Xeon, with or without a limit.** Run alone, its case `stream` reached
2.6 to 3.5 times the bound with the old choices, and 3.0 to 3.8 with the new ones (three runs each). The cause has not been found.

- **Pipes.** A rank kept up to 16 large pipes while it was busy. Now each is resized around its call, so a core takes 2 MB at most. That costs 0.3 ms for each machine in the short step, and nothing that a whole step shows.
- **Cpusets.** The kernel refuses to move a courier, so every piece tried all eight and was then staged: 540 and 561 ms on the Xeon, against 502 and 494. Lending is cheap enough to do on the rank's own core, which saves two of the four copies.
- **Part of a node.** Under another launcher, a machine counted as full only if the job had all the host's cores. Otherwise the kernel placed the agent's threads. With two machines of four ranks, that layout took 619 and 576 ms, against 479 and 481,
  and Open MPI's 575 and 519. The cores of the job's cpuset are counted now.
- **Not solved:** an agent that is itself confined to one rank's core took 758 and 769 ms there, and Open MPI 556 and 559.

## Reads behind halos

On the Xeon, a step's first remote reads take 23 ms (37 at worst), those of the next 40 ms take 8, and those of the 40 ms after that take 4. Later ones take 0.9.
The first wait in the command ring, as the agent needs 20 ms for a machine's 44,000 commands. The others wait in the socket, behind a window of up to 2 MB of halos.

In f2a33ee, reads overtake the outbox's queues, and hold the halos in flight to 96 KB. The 8 and the 4 ms fell to 1.5 and 1.3. On the EPYC, the reads left at the end of the compute took 19 ms instead of 22, and
the step didn't change (+9 against +8 ms). A fixed window also limits halos to about 100 MB/s while rounds are batched, which would put promise 5 at risk. So it was removed.
A connection of their own for reads would have no such limit, but could gain no more than this did. The wait in the command ring was left alone.

## A lone message

With one rank and one core on each of two machines, 16 B take 42 us one way on the Xeon, and 4.5 on Open MPI. A lone read takes 72. Under `perf` the message takes 52 us, for which the two agents use 37:

| | us |
|---|---|
| Being woken three times: by the post, the message and its acknowledgement | 13 |
| Two sends, of which 8 us are in waking the other agent's core | 12.5 |
| Two receives | 5 |
| User space | 4 |

In b086f89 the control thread polls for 300 us, with a yield each time, while its core's rank is waiting. The message took 36 us, and the read 74. The short step got 0.65 ms **longer**, probably because
a thread that has yielded can't be woken when that rank starts to compute. So it was removed. What is left is the agent's place on the path, which only connections of a rank's own would change.
