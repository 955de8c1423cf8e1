# Lending cores

**Decision.** With a rank on every core, a waiting rank lends its core to a thread of the agent, which polls there. The engine keeps its one lock. Bursts of long payloads take the lanes, and socket calls stay under the lock.
**This makes a small message about five times quicker, and still misses its targets:** 1.6 to 1.8 times Open MPI's time for 16 B, where the aim was 1.3, and two to four times for a stencil step, where it was 1 to 1.2.

Busy pairs have since got [connections of their own](direct-connections.md), which pass this path by.

## The problem

Each message woke the control thread at both ends. So 16 B between two machines of one core took 70 to 80 us, against Open MPI's 8.5. A rank that polled, as all MPI ranks do, never even counted as waiting, and so waited for the agent's batches too.

## How it was measured

Tables give three runs on a 32-core EPYC virtual machine that ran nothing else, through `bench/compare`, with Linux 7.3. Figures in the text that say "busy host" are single runs on four cores of a loaded one, and show proportions only.
A preloaded library that logged each system call with its core and time found most of what follows. `perf` doubled the latency, and showed only the polling.

## The floor

Ranks never hold a socket, so a lone rank pays two switches between processes for each message. On the busy host, two processes that handed one core back and forth took:

| Hand-over | Both switches, us |
|---|---|
| A futex each way | 7.8 to 8.2 |
| The rank yields, and the thread sleeps | 7.7 to 8.4 |
| Both yield, and the rank has its usual niceness of 5 | 7.4, as the thread needs three yields |
| The same, with the control thread's time slice of 100 us | 67 |
| **The same, with a time slice of 9 ms (chosen)** | **5.4 to 5.5** |
| Both yield, but the agent is in a session of its own, as under `mpirun` | 11 to 12, against 8.7 by futex |

So the floor is the peer's time and 5.5 us, or about 1.65 times the peer's here. The target was out of reach for a lone rank. Where a second rank of the machine waits too, its core polls and nobody switches: that took 9 to 12 us on the busy host.
The fourth row is why the polling threads are not the control threads, which need short slices to get ahead of a computing rank. They share the lock and its timer: giving a core back is just another way to put the lock down.

## What each change gained

| | 16 B, `send_buffered`, us | 16 B, `send` | Full step, ms | Short step |
|---|---|---|---|---|
| Before | | 80 (busy host) | 502, 509, 497 | 15.6, 15.9, 15.5 |
| Lent cores | 25.7, 25.8, 25.7 | 25.4, 25.6, 25.9 | 509, 515, 502 | 14.8, 15.1, 14.9 |
| Open MPI, in the same runs | 8.5, 8.3, 9.8 | | | 16.2, 16.4, 16.0 |
| A reply carries the acknowledgement (another host) | 16.2, 15.9, 15.6 | 26.6, 25.9, 22.7 | | |
| Open MPI, in those runs | 9.1, 8.9, 8.7 | | | |

The full step was about 1% longer in each run. What it adds to its compute was 96, 89 and 89 ms, against 88, 92 and 87.

**A bare acknowledgement costs twice.** The polling thread spends 7 us sending it before its rank can reply. Then the other kernel has two small segments in a row, and sends a TCP ACK from within `recv`, which takes 6 us more.
So an envelope now says that its send is buffer-only, and that acknowledgement waits for a reply, or for the first round after 50 us. A flush may thus wait that long, or up to 1.2 ms if all ranks over there have just begun to compute.
Asking for it would not help, as the question would be read in that same round. An ordinary `send` is still acknowledged before the core goes back, and pays the 10 us.

**Buffers and records.** Each read of a long payload freed and allocated two buffers, and each record's last 12 bytes left as a packet. Fixing both took the 64 KB stencil at 3x8 from 2789, 2471, 2541 us to 2528, 2245, 2368. They were not timed apart.

## Past the one lock

Two designs were built side by side, in adf085b6, which the next commit reverts. They were timed with the matcher in the rank and the new collectives, and with rings between the ranks of a machine, which are not in the product.

- **Socket calls by peer machine.** A thread that has 16 KB or more to send or receive passes on its claim, and makes the call and the checksum without the lock. Each stream has one sender and one receiver at a time.
- **Lanes.** Payloads from 4 KB go as requests to send, and copy workers on the waiting cores move them on up to eight lanes.

| Stencil step, us | One lock | Socket calls by peer | Lanes | Open MPI |
|---|---|---|---|---|
| 3x8, 512 B | **517, 451, 435** | | | 175, 161, 153 |
| 2x16, 512 B | **523, 458, 451** | | | 146, 145, 145 |
| 3x8, 8 KB | **789, 747, 756** | 869, 835, 800 | 1310, 1176, 1257 | 433, 421, 404 |
| 2x16, 8 KB | **1035, 882, 961** | 1256, 1118, 1136 | 1553, 1267, 1288 | 415, 399, 390 |
| 3x8, 64 KB | 2528, 2245, 2368 | 2303, 2048, 2022 | **1647, 1464, 1526** | 720, 694, 670 |
| 2x16, 64 KB | 4884, 3600, 3829 | 5472, 4642, 4548 | **2229, 1729, 1686** | 749, 663, 729 |
| Larkspur's short step, ms | 15.1, 14.8, 14.5 | 15.2, 15.0, 14.7 | 15.2, 14.8, 14.6 | 16.9, 16.7, 15.7 |
| Larkspur's full step, ms | 529, 511, 505 | 525, 507, 501 | | |

Moving the socket calls leaves the copies into the stream and the rings under the lock, adds a copy, and moves the engine from core to core. With one peer machine it has only two calls to run at once.
Lanes cost a round trip and wake-ups for each message, which pays only for long ones. By interpolation the two cross at 15 to 30 KB. At 2x2 on the busy host, lanes lost at 64 KB too, with 925 us against 654.
So the product takes them for 32 to 64 KB, once 64 KB are in the stream, while a rank lends on a machine of eight cores or more. The price is that such a send waits for its receive.

The three later changes together, against lent cores alone, on a third host and without those rings:

| | Before | After |
|---|---|---|
| 16 B by `send_buffered`, us | 26.6, 26.1, 26.4 | 13.7, 13.7, 13.8 |
| 16 B by `send` | 28.1, 26.1, 26.5 | 25.6, 22.6, 22.8 |
| Stencil, 3x8, 512 B | 522, 531, 505 | 498, 481, 494 |
| 3x8, 8 KB | 903, 879, 868 | 857, 847, 806 |
| 3x8, 64 KB | 2852, 2873, 2734 | 2285, 2160, 1967 |
| 2x16, 64 KB | 6621, 6784, 6602 | 3034, 3080, 2873 |
| Larkspur's full step, ms | 515, 511, 501 | 508, 503, 505 |
| Larkspur's short step, ms | 14.5, 14.3, 14.1 | 14.4, 14.4, 14.3 |

## What failed, and wrong guesses

- **Open MPI's yield after each empty poll** made a waiting rank look like one that computes between tests. 16 B then took 180 to 390 us on the busy host, and 17 without it. The launcher no longer asks for it where each rank has a core.
- **A test that looks for one thing lent the core although another had come.** MPI's progress makes two tests, so each message waited out a loan of 50 us. Any news now ends a poller's loan.
- **Passing the claim to the last waiting core,** which is not that of a collective's leader, gave 517, 451, 435 us against 524, 447, 471 for the first stencil. **Spinning for 10 us before lending,** not 2, gave 487, 444, 428. Neither was kept.
- The first version polled for ever on the core of a rank that slept. A test found it.

## Argued, not measured

- The board is read-only for ranks, so one that scribbles can't stop the others from lending. The thread that leaves names its successor, which was meant to do the work of a claim that ranks would write. It doesn't: see below.
- A loop of tests may be doing fine-grained work of its own. So its loans grow rarer, until it keeps four fifths of its core.

## What is left

[A later page](moving-slices-on-lent-cores.md) takes up the herd and the long messages, and a flush [no longer waits](bugs/progress/flush-waits-for-a-held-acknowledgement.md).

- A stencil with small halos takes three times Open MPI's time. At 2x2 the trace shows why: each step of a collective waits for its acknowledgement, and each report costs its reader a hand-over if it is the lender. One core also makes every send of its machine, at 7 to 12 us each.
- **Ranks lend in a herd.** In a trace at 3x8, the named successor often doesn't take the claim within its 5 us. Then five or six ranks switch to their threads at once, and all but one lose 10 us. That happens several times in a step.
  Opening a lapsed claim to one core after another, or letting ranks write a claim as the prototype did, is the next thing to try. Two ranks on a machine never showed it.
- After the last waiting rank begins to compute, its machine answers nothing for 0.4 to 1.2 ms. A remote read that comes just then is slower than it was.
- Pushing back the stand-by's timer took 16 to 34 us on the busy host, every 800 us.
- Under `mpirun` a futex would be the better hand-over. Older kernels, whose yield differs, were not tried.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Lent cores

With a rank on every core, waking a thread for each message would cost several times the message. So one waiting rank at a time yields to the polling thread on its core, which
has the **claim** to poll. That thread looks at the rings and sockets without the engine lock, and takes it for each round. When its rank has something to read, it puts down
the lock and yields back. Ranks never hold the lock or one of the agent's sockets, so one that stops or dies holds nothing.

| If | Then |
|---|---|
| No rank waits or tests | A stand-by thread takes the lock after 0.4 to 1.2 ms, and is the control thread. Commands and arrivals wait until then. So does the acknowledgement of a buffer-only send, unless a flush waits for it: a datagram then wakes that thread. |
| The polling thread loses its core, or is stuck in a copy | Its claim expires after 200 us. If it loses its core again soon, that core is not borrowed for a while, which doubles up to 500 ms. |
| Polling has found no operation for 2 ms | Nobody lends until there is one. |
| Lanes have been busy in the last millisecond | Every waiting rank lends its core, and the polling thread there moves slices in place of the copy worker. A lone message is cut into slices of 128 KB. |
| Payloads of 32 to 64 KB come in a burst, on a machine of eight cores or more | They take the lanes, so that the other waiting cores move them. |
