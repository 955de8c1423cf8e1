# Keeping every transfer within its deadline

**The problem.** The contract gives each transfer twice its fair share's wire time, plus 50 ms. The first design had one
window for each source machine, which followed the delay that slices met, and transfers from that machine took turns.
`orrery bench deadline` (d3595c5) showed it missing over a 1 Gbit/s link shaped by `tc`: a halo behind a thousand messages of
64 KB took 139 ms of its 51, and halos beside a slow receiver took 163 ms.

The host was too busy to tune on, so the same arithmetic was put on a simulated clock (`tests/progress`), with a
first-come queue that never drops at each end of each port. That is harsher than Linux, which limits what one socket queues.

| Worst time over its bound, 1 Gbit/s unless stated | A window per source | 41ab8f0 | 17bf796, kept |
|---|---|---|---|
| Halos and 1 MB behind eight blocks | 0.56 | 0.49 | 0.49 |
| 128 KB behind 64 blocks, 10 Gbit/s | 1.91 | 0.47 | 0.47 |
| Halos while 32 machines send blocks to one | 5.25 | 0.48 | 0.48 |
| Eight short blocks from one machine, a long one from each of eight | 1.87 | 0.49 | 0.49 |
| Halos while one machine sends blocks to 16 | 2.58 | 2.58 | 0.81 |
| Halos while 16 machines send bursts of 64 KB to one | 10.0 | 1.47 | 0.68 |
| Halos behind a burst of 64 KB messages | 5.24 | 0.46 | 0.46 |
| A block beside 8 KB messages that take half the link | 0.87 | 1.92 | 0.49 |
| 8 KB messages at 4 Gbit/s, with a round trip of 10 ms | 3.65 | 0.76 | 0.72 |

Half is the best possible for a long transfer, as the bound is twice the ideal.

**What was added first** (41ab8f0).
- *A window for the whole machine* (`Intake`). Each source's window has a floor, and 32 floors are a long queue. It shrinks only
  when every slice is late, since one late source says nothing about this machine's port. A source that is silent for 25 ms
  gives its part back.
- *Turns by transfer.* Sources are asked in proportion to their transfers, and slices shrink as transfers multiply, so a round
  takes two windows at most.
- *Payloads stay behind when the control stream backs up.* Envelopes keep their order, so no scheduler can get a halo past an
  eager burst. After 8 ms of backlog, payloads over 8 KB are left for the lanes, and the envelopes drain at once.
- *The control stream's window follows delay too.* It had been a constant, plus 2 Gbit/s times the round trip.

**What that got wrong** (mended in 17bf796).
- The control stream was allowed 5 ms of queue, no more than the slices. So the slices' queue shrank its window to the floor,
  and the small messages starved: 0.87 became 1.92. Whoever has the stricter target gives way, so the control stream now has 15 ms.
- A first window of 1 MB is harmless for one receiver, and 130 ms of queue for sixteen. Windows now start at 256 KB (128 KB for
  the control stream; with 256 KB there the sixth row was 1.03), and go back to that after 100 ms of rest.

**The round trip is not to be trusted.** Probes wait in the queue that the window fills, so a window that believes them could
grow for ever. That was a guess, and the test for it passed before the change too (0.46, then 0.33). The real failure was
another: a round trip measured during a slow start of the job opened a window of 17 MB (1.69). What is granted on trust
is now capped (d7fcc1c, 0.90).

## The sending port

That left four patterns missing in the simulation, and two cases over `tc`: 1.76 for a block beside the slow receiver, and 1.08 for
`stream`. A first guess at the 1.76, an additive increase for each transfer, changed nothing and was dropped.

**The cause** showed in `ss -ti`. Linux lets each socket put about 130 KB into the port's queue, so 320 KB waited there and up to 600 KB in each
socket. The port was shared *by connection*. A control stream beside two lanes got a third of it, where `stream` needs two fifths, and a
receiver with 256 transfers got as much as a receiver with one.

So the sender now has an `Outlet` (eadd8d7). Slices wait there for the same kind of window that the receiving port has, in turns weighted by a
count of transfers in the fetch. A receipt for each slice is its clock.

| Worst time over its bound, simulated, 1 Gbit/s unless stated | Before | After |
|---|---|---|
| Halos, when one machine starts blocks to 16 at once; to 64 | 0.89; 3.51 | 0.48; 0.48 |
| Eight short blocks to one machine, a long one to each of eight | 2.20 | 0.58 |
| Blocks against the flow of others, 1 and 10 Gbit/s | 0.50, 2.53 | 0.79, 0.74 |
| Halos, when 64 machines start eager bursts to one at once | 2.23 | 0.95 |
| A halo behind 20 MB of 4 KB messages to the same rank | 2.70 | 0.43 |
| First contact for 1 to 16 MB, 10 Gbit/s, a round trip of 20 ms | 1.05 | 0.93 |

- *Only a shared port has a window.* Two windows on one path fight, and the stricter wins even if it is at the wrong end. So a machine with
  one peer leaves that to the other side.
- *A smaller window may cause a longer queue,* by 1 ms for each halving. Windows that share a queue otherwise keep their ratio for ever,
  which was the third row, found by thinking about this one. Growth also tails off near the target: that took 0.95 to 0.79 there.
- *The control stream starts with one payload of 64 KB,* and keeps 16 KB free for envelopes to pass it.
- *Small payloads stay behind too, but only in a flood* of more than the receiver's budget. Doing so on any backlog would turn programs
  that wait for their sends before they receive into programs that sometimes hang.
- *On a long link, lanes are dialled with the request to send,* and a window quadruples while its bytes meet no queue. That first broke the test
  of a false round trip (1.31), so it waits until the probes agree with the slices (0.78). The quadrupling [has since been removed](bugs/progress/transfers-are-late-on-long-links.md).

**A window was not enough on a real kernel.** `slow_receiver` still reached 0.95. With a queue for each socket, a receiver that has too
much is never late, which looks just like a fast link beside a slow one. Now, while one receiver is late, no other may have more under way for
each transfer, beyond one slice. One slice at a time nearly fills a short link that is idle, so the fast link loses little (0.52 with the last
port ten times slower), and five runs gave 0.56 to 0.64.
The receiving port needed the same: under `ethernet-1`, with one lane from each source, `many_senders` gave 1.09 every time. The rule alone changed
nothing, as one slice at a time keeps one lane busy. With two lanes at least it gave 0.55 to 0.61 (ac3c454).

**Making room for the control stream** took four tries. These are the longest times of `stream`'s messages over `tc`, of 50 ms allowed.

| | 1 Gbit/s: steady, worst | 10 Gbit/s: worst |
|---|---|---|
| Before: payloads move to the lanes after 8 ms of backlog | 30, 49 | 62 |
| One slice at a time, while the stream is 4 ms behind | 10, 35 | 120 |
| Payloads move after 6 ms, and slices give way after 10 | 30, 35 | 42 |
| Slices get a quarter of what the stream has under way, after 4 ms | 9, 41 | 29 |
| Kept: the same, but payloads that were moved don't give way | 8, 30 | 24 |

The second row starved the very payloads that had been moved, when the stream lacked CPU and not the link. The third shows that the
lanes are the slow way for these messages. With one thread for the whole agent they still took 57 ms after a stall of 10, until a lane's
turn was counted in bytes instead of slices (36 ms, 644bc67).

## One slice at a time is still a connection's share

Under `ethernet-1`, 256 messages of 64 KB beside one block got two fifths of the link, and missed: 1.01 to 1.20. The guess was that they came in the control stream. A log of
every slice showed that they were on the lanes, with 512 KB under way on two of them, while the block, rightly held to one slice at a time, kept a third lane busy with 200 KB.
The port took from each lane in turn.

| Option | |
|---|---|
| Rest the machine that is ahead for as long as its slice was slowed | Beside a link of half the speed it would get a quarter of the port, where it is due half. Argued, not built. |
| Estimate the port's rate, and give those ahead only what is left | Right in every case, once the rate is known. Finding it beside a slow link takes about 40 ms of the 50. Argued, not built. |
| **A lane for each transfer of the machine that is behind, up to eight** | 0.60, 0.62 and 0.64. Only on short links, and only while it is late and shares the port. |

## A long link that looks short

Thirteen of a million simulated runs broke the bound, all on the longest link, and jitter had been blamed. With every seed put on that link there were 13 in 96,000, and none that was traced was jitter.

- **A clock that stands still** while a slice or a challenge is out measures a round trip of nothing. A window only believed a rise once it had shrunk to its floor, and this one
  settled just above, for good. A route that gets longer would do the same. It now believes a great rise after a rest. And the lease's estimate, which rose by a quarter
  at a time and so took half a minute, lets the next challenge undo a drop. The price is that a link's second sample is believed as readily as its first, unless it is over 250 ms.
- **A large write** dialled its lanes only when it was fetched, a round trip later than a message does.
- **A source that had once been silent** was asked for one slice alone, even seconds after the cut. That slice then waited for a lane to be dialled.
- **The check** allowed a restarted machine one round trip, where the contract gives a first contact three.

After that, none of 144,000 failed on that link, and the worst took 0.92 of its bound.

## Three more causes

**Jitter was taken for a queue.** With up to 14 ms of random delay on one of four real machines, windows sat at their floors, and the median step was 1.35 to 1.79. A flat floor of 1 MB
cured that, but is 80 ms of queue at 100 Mbit/s. A floor of what the link has carried in 4 ms can't lift itself if the jitter is there from the start. It is now what has been carried in 20 ms,
up to 1 MB. Together with the changes above that gave 1.06 to 1.07, of which those alone gave most. The worst step fell from about 2.5 to between 1.6 and 1.9.

**The table of descriptors.** Halos and reads now and then took 45 ms together, in cases that open many lanes. Linux waits for a grace period whenever it doubles the table of a process that has threads:
20 to 24 ms in a test program. The agent now grows it once, before its threads start. `ethernet-10` went from 0.89 and 0.69 to 0.50 in three runs, and `long-haul` from 0.67 and 0.85 to about 0.55.

**A clogged stream.** Over `tc` at 10 Gbit/s, `stream` missed in about one run of three on one kind of host. Counters showed no line backing up for long. A full window waited 15 ms in the control
connection's socket, while payloads on the lanes took 4. These are the longest times of its messages in ms, of 50 allowed, in six alternating runs:

| | |
|---|---|
| As it was | 17, 20, 56, 53, 17, 50 |
| The control window aims at 8 ms of queue, not 15 | 57, 43, 54, 39, 41, 20 |
| Payloads take the lanes once 256 KB have waited 6 ms | 33, 31, 43, 30, 29, 38 |
| **The same after 3 ms** (863d94b) | 21, 35, 21, 34, 20, 34 |

That has a price, which showed only [on real machines](on-real-machines.md#the-deadline-on-f0a938d-and-863d94b): with a round trip of 1 ms or more, the usual time of those messages more than doubled.
The rule [now weighs the round trip](what-the-sockets-showed.md#a-clogged-stream-on-a-longer-link).

## A long link, and no core for the agent

There `stream` misses in most runs. The guess had been that the agents lack CPU throughout. A plot of each message's time against its posting showed otherwise: after the first 100 ms, all take 7 to 10 ms.
At the start, the window needs two round trips to grow while the agent touches fresh memory, so the stream looks backed up. The payloads that then go round by the lanes take 50 to 95 ms,
and those that stay take 20. These are the longest times in ms, of 70 allowed, on 8 cores:

| | |
|---|---|
| As it is | 67, 96, 85, 74, 54, 50, 75, 85 |
| A backlog of two windows is given three more round trips | 88, 56, 174, 107, 103, 75, 69, 63 |
| Huge pages and a heap that is never trimmed, to save the page faults | 150, 204, 180, 360, 193, 150 |
| On a long link, a backlog of one window stays in the stream | 79, 58, 73, 61, 31, 58, 51, 49 |
| The same for two windows (ec2bae8) | 55, 47, 57, 50, 30, 36, 43, 57 |

The last looked like the cure, and was removed (44f36c7). In the simulation, halos behind a burst then took up to 1.97 of their bound at 1 Gbit/s, and 1.33 at 3, where they take 0.88 and 0.80.
Two windows are a few milliseconds on a fast link and sixty on a slow one, and the rate is not known yet when the choice is made. A case for the slow link is now among the tests.

## Two cores, and none for the agent

Over loopback, `stream` reached four times its bound there. Its messages were slow only while the block moved, which took about an eighth of its own bound.
Copy workers then had both cores, and the control thread waited for its core for 25 to 47% of the time. With the workers kept off that core, it mostly waited for 8 to 18%.

These are the worst times over the bound in six runs of 2 x 2 ranks, eight at a time on a quiet 32-core EPYC. The stream's rate follows raw TCP's, which varied from 1.3 to 3.2 GB/s, and most misses came at about 2 or more. So the rows had unequal loads.

| | |
|---|---|
| As it was | 3.42, 4.26, 2.17, 2.62, 0.62, 2.00 |
| Without slices on lent cores | 0.64, 2.20, 1.40, 0.44, 0.51, 0.42 |
| No payload leaves the stream of an idle link, even if that is backed up | 3.67, 1.83, 4.88, 0.98, 1.76, 5.34 |
| Ranks are ten steps nicer | 0.45, 1.00, 0.94, 0.81, 1.20, 1.11 |
| **Workers keep off the engine's core** (K) | 0.37, 0.49, 1.33, 0.65, 0.58, 0.92 |
| K, and no payload leaves the stream of an idle link | 2.37, 0.49, 0.41, 0.90, 0.33, 5.04 |
| K, and ten steps nicer | 0.46, 0.99, 1.34, 0.70, 0.89, 0.58 |
| K, without the rule for a clogged stream | 0.47, 0.38, 0.60, 0.32, 0.50, 0.40 |

K was taken, but only while the engine needs a fifth of its core, since a lone block needs both. That form was not timed on a quiet host. In one run on a loaded one, `stream` reached 1.93 and `behind_blocks` 1.03.
The last row can't be taken as it is, as that rule cured the same case over `tc`.
The branch `s5/clog-only-if-undelivered` applies the rule only while TCP has over 64 KB to deliver. Its test fails, because a paused agent of the simulation has no receive buffer, so it is not in the product.

**What still misses** is listed in [the manual](../docs/limits.md#lateness-promise-5).

## Flow control in detail

[The manual](../docs/protocol-choice.md) keeps only the outline of this. The figures are those of wire version 18.

### Flow control

An agent always reads its sockets to their end, so no message can block the stream behind it. Instead, these hold senders back. [memory.md](../docs/memory.md) has the budgets' sizes.

| What is short | What happens | In `src/core/` |
|---|---|---|
| A rank's budget for unexpected payload | Its agent passes on the envelope and declines the payload. The sender still has that, and it is fetched after the match. | `message/admission.cpp` |
| The machine's cap on envelopes | Envelopes stay with the sender, whose agent looks among them for what any receive waits for. | `message/backpressure.cpp`, `message/sender_backpressure.cpp` |
| Room in the control stream | A payload that would make others late stays behind its envelope, and the other agent fetches it with or without a receive. | `message/selector.cpp`, `message/collector.cpp` |
| A link, or a machine's port | Transfers are asked for slice by slice, within congestion windows. | `pacing/` |
| The budget for pinned memory | A slice is copied instead of pulled. | `transfer/` |

### The control stream

Envelopes keep their order, so a payload in a backlog would delay all that follows. No payload stays behind while the agents, and not the link, are the slow part.
On the long links of a large job, payloads also stay behind once a machine has its share under way.

### Congestion windows

The receiver asks for each slice, within a window for each source and one for its whole machine. The sending machine has such a window for its port too.
All follow the delay that slices meet, which keeps a block from building a queue in front of halos and reads. A full link still delays those by several milliseconds.
Among the accesses and transfers that wait for one machine, the next is the one that would end first if all shared the link. Machines share a port by their numbers of transfers.
What has piled up in a pause or a cut counts as one transfer.

### TCP

Connections use cubic, or reno if the host denies that. One that loses packets on a path with no queue takes BBR while that lasts, if the host allows it, and its machine gets eight lanes.
Without BBR, a loss of one packet in 1,000 holds two machines to about 700 Mbit/s over a round trip of 2 ms. A lane starts slowly again after a rest of over 200 ms, and a control stream after 8 ms from Linux 6.15.
While ranks compute, a lane from another host is read once for each megabyte. [The journal](lanes-on-real-links.md) has the figures.
