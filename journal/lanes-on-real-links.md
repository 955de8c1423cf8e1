# Lanes on real links

**The problem.** On loopback a megabyte arrives at once, and nothing is lost. Over links with delay and loss, four things were suspected: cubic under loss, TCP's slow start after a rest,
direct connections that repeat what is merely slow, and reads behind blocks. All four still held. A fifth cost more CPU time than any: the receiver woke for every packet.

**The aim** was a Larkspur step that adds at most half of what Open MPI's adds, or is within a tenth of its wire time.

## The method

Two machines of three ranks on three cores each run in network namespaces, with an MTU of 1,500 and `tbf` at each card. A relay between two taps adds the delay, and carries 9 Gbit/s at most, so the "25 Gbit/s" link is one of 9.
Loss is of the aggregates that the kernel hands down, of up to 64 KB, unless a column says "each packet". Open MPI runs on the host's BBR. The small step has `--scale 0.1 --compute-ms 40`.

Each cell has three runs with a seed each, on a quiet virtual machine of 32 EPYC cores, four jobs at a time. "Before" is the same build with the lanes' changes switched off (92e01ce1).

| | Before | **After** | With reno alone | Open MPI |
|---|---|---|---|---|
| 0.1 ms, 25 Gbit/s: ms added to the compute | 184, 173, 168 | **164, 160, 160** | 171, 162, 159 | 210, 235, 214 |
| 0.5 ms, 10 Gbit/s | 249, 233, 224 | **218, 199, 185** | 208, 209, 190 | 286, 290, 241 |
| 2 ms, 2 Gbit/s, one in 1,000 lost: step over wire time | 1.14, 1.15, 1.18 | **1.11, 1.14, 1.16** | 1.27, 1.18, 1.10 | 1.47, 1.48, 1.43 |
| The small step at 0.1 ms: ms added | 22, 23, 22 | 21, 22, 22 | 27, 20, 22 | 26, 27, 28 |
| At 0.5 ms | 27, 27, 25 | 26, 24, 24 | 26, 25, 23 | 34, 37, 33 |
| At 2 ms: over wire time | 1.23, 1.33, 1.30 | 1.23, 1.14, 1.19 | 1.26, 1.29, 1.19 | 1.52, 1.53, 1.51 |
| The same, each packet | 3.69, 5.44, 4.28 | **1.94, 1.90, 1.59** | 3.06, 2.47, 3.05 | 2.14, 1.95, 1.88 |

**All three targets are missed.** The first two links add 0.75 and 0.76 of what Open MPI adds, by the median of the runs. The third is 14% over its wire time, of which packets' headers are 4.6. It does add under a third of what Open MPI adds to that time.
The figures of single changes below are from busy hosts, and only large differences count. b4c5c671 has a switch for each.

## What was changed

### Lanes keep the usual retransmission timer

Every connection had a timer of 8 ms, so that a lone lost segment costs little. But Linux also halves the window for each such time that a connection rests, and one lane of eight rests for 16 ms between its slices at 2 Gbit/s.
So lanes were in slow start all through a block, and not only after the compute. No option of a socket turns that off. The system's setting took the small step at 2 ms from 234 ms to 194. Leaving lanes their 200 ms took it from 207 to 193.

**The cost** is that a lane's very last packet, if lost alone, waits for that timer or for the next slice. It always did before Linux 6.15. A rest of seconds still ends in a slow start.
Control streams and direct connections keep the short timer, and so their slow start: their segments are mostly lone ones. With 200 ms for those too, the step gained nothing that showed.

### A busy receiver waits for a megabyte

Each packet made a lane ready, and each turn woke a worker and a courier on a computing rank's core. A lane now sets its low-water mark to what its slice still lacks, up to a pipeful.
These are the ms that the slowest rank lost during its compute, in the quietest of three rounds.

| | 0.1 ms, 25 Gbit/s | 0.5 ms, 10 Gbit/s | 2 ms, 2 Gbit/s |
|---|---:|---:|---:|
| No mark | 235 | 201 | 178 |
| 256 KB | 227 | 165 | 144 |
| **1 MB** | 175 | 150 | 110 |

With the mark always set, a lone message of 1.5 MB took 905 and 1,040 us on loopback, against 716 and 807. So it is set only while turns go to cores on which ranks compute.
Loopback is left out, and so is an emulated port, which counts its time from the read. This relies on the kernel to report a socket that is full below its mark.

### BBR, while losses come from no queue

With each packet lost by itself, the small step took 3.5 to 5.7 times its wire time on cubic, 2.9 to 3.6 with eight lanes, 2.8 to 3.3 with sixteen, and 1.7 to 2.5 with BBR on the lanes.
BBR everywhere would cost its timers, and its pauses of 200 ms would break the deadline on a sound link. So a connection takes it only while it loses packets, waits for its window, and has less than twice its least round trip.
It goes back after 20 busy ticks without a loss. Such a machine also gets eight lanes, which is all that helps where the host doesn't allow BBR. Choosing a lane by its socket's unsent bytes gained nothing.

### A direct connection waits for its link

A sender repeated through the agent whatever took over 2 ns a byte. It now waits while TCP has more than a packet to deliver, or a record has half arrived. Its window still halves.

| A stencil at 0.5 ms and 1 Gbit/s, on a busy host | Before | After | Open MPI |
|---|---:|---:|---:|
| Halos of 40 KB: step, ms; MB sent | 5.9; 63 | 4.9; 56 | 4.9; 54 |
| Halos of 256 KB | 40.5, 39.6; 416, 410 | 37.0, 33.9; 393, 383 | 31.9; 354 |

What is still repeated is probably what takes over 24 ms, which was not traced. That limit stays, since it also gets a message past a stopped receiver in time.

## What stands in the way

- **CPU time, on the first two links.** A core there moves 100 MB each way in a step. The slowest rank loses 156 and 131 ms during its compute, and half of Open MPI's addition is 107 and 143.
  A profile gave 161 ms for each machine and step to the couriers, 146 to the workers, of which over 30 are the shaper's, and 93 to the control thread.
- **Reads behind blocks.** At 0.5 ms, 83 ms of reads are left after the compute. A window may always hold what its link carries in 8 ms, since it can't tell a queue from threads that wait for cores.
  TCP's own round trip can. A trial shrank the window while that showed a queue of over 1 ms. The reads' rest fell to 56, 54 and 70 ms, but the compute lost 168, 150 and 142 in place of 141, 131 and 122, and the step gained little or nothing: 206, 197 and 196.
  Probably the slices, which are a quarter of the window, had become too small. Pacing in the kernel would separate the two, at the price of its timers.
  A higher priority for the control stream was argued and dropped: it helps only in the sender's own queue, and a flood of messages would starve blocks.
- **The start of a step, on the third link.** The link is nearly empty for the first 20 ms. A block's envelope waits behind the halos in a control stream that starts slowly, and its fetch takes another round trip.
  For the same reason a lone message of 300 KB after a rest of 150 ms still takes 14 ms with its answer, at 2 ms and 10 Gbit/s. One of 3 MB, which takes the lanes, fell from 23 ms to 13.
- **Loss without BBR.** A window has only about four slices under way, so it probably can't use eight slow lanes.

## The step on one host

**Nothing was gained here, and the aim of 50 ms is missed.** The full step of 3 x 8 added 94, 88 and 84 ms before, and 96, 90 and 88 with the lanes' changes. So the mark was then left out on loopback, where a slice arrives at once anyway.
That was not timed again, and neither was the p99 over 300 steps. [The profile](what-is-left-of-the-step.md) still holds, in which a bare prototype adds 60.

**The short step's 2%** since 39119017 is mostly the couriers' look for a new seccomp filter, which reads `/proc/self/status` before every `vmsplice`. Without it, the short step took 14.49, 14.75 and 14.62 ms against 14.62, 15.08 and 14.78, and the full one 1 to 4 ms less.
It stays, as a rank [would otherwise be killed](bugs/memory/filter-after-the-join-kills-a-rank-for-splice.md), and the cheap call for it [can be fatal too](bugs/memory/filter-after-the-join-kills-a-rank-for-prctl.md). Looking less often would widen the gap in which a filter is missed.

**The latency within a machine** has no single cause that callgrind shows. A send, a receive and their waits take 2,903 instructions, against 2,785 at 39119017, and 5% more time on a busy host.
The growth is spread over the check of buffers, the copy, the match and the look for input. The account of waits is not on that path.
