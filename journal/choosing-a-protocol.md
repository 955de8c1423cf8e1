# Choosing a protocol

**The problem.** The first rule was eager up to 64 KB, and pull beyond. `orrery bench sweep` showed where that loses. These
are medians in us, from the send until an empty answer is back, on a busy host.

| | Automatic, old rule | Eager | Pull | Pipeline |
|---|---|---|---|---|
| 128 KB within a machine | 105 | 77 | 102 | 101 |
| 256 KB within a machine | 147 | 133 | 152 | 152 |
| 128 KB over loopback | 240 | 189 | 233 | 235 |
| 256 KB over loopback | 362 | 363 | 347 | 354 |
| 128 KB, `ethernet-25`, a new buffer each time | 378 | 225 | 384 | 282 |
| 256 KB, the same | 502 | 438 | 523 | 427 |
| 512 KB, the same | 685 | | 734 | 608 |
| 512 KB, `ethernet-25`, the allocator's memory, reused | 384 | | 400 | 489 |

**The guess that was wrong** was that copies decide the eager limit. Waking the movers does: a 16 B pull within a machine
took about 30 us longer than an eager one, and over loopback 125 us longer. Eager's extra copies catch up only near 256 KB,
which is also the most that a frame holds.

**Options.**
- *Eager up to 256 KB, always.* Best in a sweep, which sends one message at a time. But a burst of such messages passes through
  the one control thread and ahead of every halo, and at 100 Mbit/s a single one holds the stream for 20 ms.
- *Kept* (4c51a21): beyond 64 KB only if the stream is idle, and only as far as the link's measured rate carries in sixteen times
  the cost of asking, or in 4 ms.

**Registering.** A new buffer pays for two registrations in a row, 158 us, before its first byte moves. Never registering
middling buffers would win that row and lose the last one. So a middling buffer is copied on its first use and registered on
its second. Only the sender's buffer is considered: to do the same for the receiver's, the envelope would have to say whether
pull was the application's wish.

**The measurement was the larger problem.** Medians of eleven samples on a shared host put pull 1.55 times behind pull. The sweep now takes
the ratio within each round, and adds rounds until the quartiles put its error under 2%, whoever is ahead. With that, pipeline's lead at
1 and 2 MB shrank to 7% under `ethernet-10`, and turned into a loss over loopback.

**The constants held.** A 16 B pull costs 45 us more than an eager message within a machine and 80 us more over loopback, against the 60 us
and a round trip that are assumed. At 256 KB within a machine eager still wins, by 72 us to 152, so that limit is the frame's and not too high.

**New buffers** had two faults. The emulation added a slice's whole wait for the card to its landing, though the slice had spent that time waiting for
the slices before it; counted once, 16 MB under `infiniband-100` went from 1.17 to 1.03. And a first slice is 2 MB, not 1, so 4 MB under `ethernet-25` was
pulled at 1.19. The limit is now 8 MB. It can't go higher, since that is the smallest block, and blocks are meant to be pulled: it is what
spares a real card's host the copies.

## A block's first use

With `--fresh-buffers`, pull still lost to pipeline: 1.24 at 256 MB even where registering is free, and 1.25 to 1.33 at 8 MB under `infiniband-100`.
All figures below are from 12 cores of a shared Xeon VM.

**At 256 MB it was not the new pages.** The suspects were page faults, the couriers' calls and the pin cache. But a list of every sample showed reused buffers
just as slow: 30 to 60 ms against pipeline's steady 20, and sometimes improving as a run went on, so that the median depended on how long it ran. More than half of the cores' time was
idle, and the sockets' counters said why: two lanes of eight had carried 57% of the bytes. A slice went to the first lane with no backlog. Lending takes no copy, so
that lane had none again at once, while one thread at the other end still had all of it to copy. Pipeline was spread only because it is slow to send.
Idle lanes now take turns (35b8ec9), and the same pull takes 15 to 25 ms.

| `orrery bench block`, GB/s: median (range) of alternating runs | Before | After |
|---|---|---|
| Six cores a machine | 6.0 (5.3 to 6.8) | 10.1 (9.2 to 10.6) |
| The same, `--allocator` | 8.4 (6.4 to 10.4) | 11.5 (11.4 to 11.7) |
| Three cores a machine | 5.2 (4.9 to 5.5) | 6.0 (5.8 to 6.1) |

**At 8 MB it was the last byte, not the first.** The guess was the two registrations in a row. Overlapping them could save 142 us of a gap of 300 to 450. But the card
registers 8 MB in 570 us, and only then could the last of four slices start, for one thread to copy 2 MB while the others had nothing to do.

| 8 MB, fresh, `infiniband-100`, us | Pull | Pipeline | Automatic over the best |
|---|---|---|---|
| Slices of 2 MB | 1,546 | 1,203 | 1.30 |
| 1 MB | 1,280 | 983 | 1.30 |
| **512 KB** | 1,055 | 1,165 | 1.00 |

Slices that small for everything would cost a large block more frames and registrations, and it has enough of them anyway. So a transfer that is alone on its route is cut into sixteen,
none under 512 KB, and several share that number (5a7fe36). Over loopback it also took 4 MB from about 850 us to 620. The emulation's charges are unchanged.
Copying the first slices while the rest are registered was not built: it would give up pulling part of each block, and is no longer needed.

`pinning` under `infiniband-100`, with its 40 ranks crowded onto those 12 cores, still pulled at least 99.5% of its bytes. Its rate may have lost a little: the medians of three
sets of alternating runs were 5.4, 5.0 and 5.2 GB/s against 5.9, 5.8 and 5.6 before, with ranges that overlap or touch. Without the lanes' turns, the last set gave 5.5.
In that set, the quietest, `throughput_vs_unlimited` was 0.95, 0.98 and 1.09. With more load on the host it went as low as 0.70, and 0.76 before the change.

## The same choice on another host

On an EPYC, fresh buffers under `infiniband-100` were 1.47 to 1.66 of the best, every time. **The guess was that registering lost to copying on a faster host. It was the reverse.**
The misses were at 1 to 4 MB, where we chose pipeline, and staged copies are about three times slower there than on the Xeon.

| Fresh, `infiniband-100`, us | Xeon: pull | Pipeline | EPYC: pull | Pipeline |
|---|---|---|---|---|
| 512 KB | 424 | **332** | 854 | **631** |
| 1 MB | 505 | **448** | **622** | 908 |
| 4 MB | 742 | **641** | **1,252** | 1,959 |

| Option | |
|---|---|
| Pull from 1 MB | By that table 1.16 on the Xeon. No fixed limit serves both hosts. |
| Charge the two ends' registrations side by side | Would take 79 us off every pull, and let a fixed limit pass. But it changes the emulation and not the system. Not built. |
| Probe the host's rate of copying | Needs a model from that rate to a message's time, fitted to two hosts. Not built. |
| **Time both ways on the program's own messages** (8dfaa55) | 1.04, 1.02 and 1.03 on the EPYC, in turn with 1.55, 1.47 and 1.48. On the Xeon, 1.02 at these sizes. |

The price is one first use in 16 that goes the slower way. The sweep's medians hide that: it is 3% of the mean on the EPYC.

On all 32 cores of the Xeon, 16 MB also missed, at 1.12. Its last slice was 1 MB, for one thread to copy after the last registration. Cutting by what is left, and not by the whole length, gave 0.99 and 1.00 (9e3ec07).
**That was wrong for transfers that share a route,** which take turns by slices: one near its end lost its share, and `slow_receiver` over `tc` at 10 Gbit/s went from 44 ms to 52. Now only a lone one gets finer (6335a19), and it takes 42.

## The design in detail

[The manual](../docs/protocol-choice.md) keeps only the outline of this. The figures are those of wire version 18.

### How a protocol is chosen

Nothing needs tuning. `orrery explain` prints the ranges, from the code that agents choose with (`src/core/message/selector.hpp`).
It runs outside a job, so it supposes a link: see `--network`, `--round-trip-us` and `--link-gbit`.

| A message of | is proposed as | unless |
|---|---|---|
| up to 8 KB | eager | the stream is backed up, and a much shorter message waits, or messages are finding no receives: then those of 256 B or more go by pipeline, and are collected. Or the job has over 160 machines, and it is over half the share and has no room in the window: then pull, and it is collected |
| up to 64 KB | eager | the control stream has been backed up for 8 ms and a round trip, or 256 KB have waited in it for 3 ms and eight round trips: then pull, so that halos behind it get through, and it is collected if no receive has matched by the next tick. Or it is longer than the machine's share: then pull, and it is collected |
| up to 256 KB | eager | the stream is busy, it is longer than the machine's share, it is over 128 KB within a machine, or the link is too slow for the saved round trip to matter: then as below |
| under 8 MB, or less on a slow link | pull | registering costs time, this is the buffer's first use, and copying has been quicker for such messages: then pipeline |
| more | pull | |

Each link's round trip comes from its lease, and its rate from how long eager payloads take to be acknowledged. Within a machine
neither counts, and registering is free. First uses are timed: for each doubling of the length, the two ways take turns until each has three times, and then one message in 16 tries the slower again. An agent keeps those times for all its links together. Reads and writes are eager up to 64 KB and the machine's share, and pulled beyond.

A machine's **share** is 2.5 MB divided by the number of machines in the job, and at least 8 KB, so that all of them together can't fill one port for long. It is under 64 KB
from 41 machines on, and `orrery explain` leaves it out. A payload that is **collected** is fetched without waiting for a receive, while the receiver's budget has room. So its send needs no receive, like an eager one.

The receiver has the last word. Past its budget for unexpected payload it declines the bytes, and fetches them after the match. A
slice that either end can't pin is copied. `ORRERY_PROTOCOL` or `SendOptions::protocol` replaces the proposal, but not those limits.

### Against the forced protocols

`orrery bench sweep` times every size from 16 B to 256 MB under each protocol in turn. The aim is to be within 10% of the best.
It takes the median of the ratios within rounds, and adds rounds until that is precise, so a host that slows down for a while cancels out.
`--fresh-buffers` uses buffers that were never registered.
