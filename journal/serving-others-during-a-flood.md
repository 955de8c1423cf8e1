# Serving others during a flood

The budgets held the first time that `orrery bench incast` ran with 1,000 senders. The service to everybody else did not, in two ways
that no small run had shown. The host had 32 cores, and a load of 20 to 200 from other work.

## Held senders came back twenty times a second

At the envelope cap, a bystander's round trip took 28 ms at the median, against 0.33 ms before the flood.

The flooded rank had one receive waiting, for something else. A waiting receive makes the agent invite its held senders at each tick, in case
their next message is the one. Each of 125 machines answered with a whole window of envelopes, and all were sent back.

- **Invite only the machines that a waiting receive could match.** Not built: one wildcard matches all of them, and finding out means walking the receives.
- **Chosen: after a hold, the first envelope goes alone** (8a6b3c5). The rest follow once it is taken. It costs one round trip for each hold.

The round trip at the cap became 0.43 and 0.28 ms in two runs, against 0.41 and 0.35 ms before their floods. In the simulation, a held
sender's traffic fell from 10 MB a second to under 40 KB.

## The beats starved

One run in six failed: every sender gave the receiver's machine up as silent. It was tempting to blame the host, whose load was 200.

Stopping the receiver's agent for 50 ms in every 60 made it fail within seconds, and showed 4.8 MB of unread datagrams at its socket.
The agent read 32 datagrams each time that their socket's turn came, among 125 connections that were always ready. Once that fell behind,
every echo was stale, so all 125 machines challenged five times as often, and it fell further behind.

| The agent reads | With about this much of a core | Outcome |
|---|---|---|
| 32 datagrams at their turn | 8% | given up after 8 s |
| All that wait, at their turn | 5% or less | given up after 5 s |
| **All that wait, at their turn and at each tick, and looks at the clock between connections** (9e88faa) | 7%, and 4.5% | no failure in 16 s, and never more than 30 KB unread |

The middle row was a wrong guess: one sweep of the connections can itself take seconds on a starved core.

## What an envelope costs

A waiting envelope took 62 B, but receiving by wildcards at the cap builds three views of the queue, and the agent then grew by 205 MB where
24 MB and 96 B for each allow 195. Fixing glibc's threshold for `mmap`, on the guess that doubling indexes left holes in the heap, saved 5% in
a run of a quarter the size, and was dropped. Packing the envelope from 48 B into 40 (f9bcea8) made it 57 B, and the peak 194.6 MB.
The guess was right in the end: see [what the views weigh](matching-in-deep-queues.md#what-the-views-weigh).

## While the flood is received

On an idle host, the bystander's round trip rose tenfold for as long as the million receives were being posted. A profile showed why: 61% of the agent's time was in `send`, most of it waking
the agent at the other end. One round took 256 receives, which fetched from 32 machines, and then answered up to 64 more. The bystander waited for two such rounds.

The benchmark had hidden part of this. It sampled only the start of a phase, and its median counted the many quick trips between two batches. It now samples throughout, and also gives the trip
that half of the *time* is spent in. That figure is below, in us, for each run on a 32-core Xeon. With no flood it is about 300.

| | Received in reverse | By wildcards, at the cap | The reverse takes |
|---|---|---|---|
| As it was | 4,173, 4,712 | 2,488, 2,515 | 9.3, 10.7 s |
| A backlog's fetches leave for one machine at each flush (f6372c8) | 730, 887, 998 | 1,335, 1,931, 1,986 | **5.7, 6.4, 7.1 s** |
| Any crowd of links takes turns at writing, behind links that a lightly loaded rank uses | 824, 1,013 | 2,753, 3,173 | 5.5, 7.2 s |
| The same for reading too (94b83bb) | 847, 890 | 2,377, 2,451 | 7.6, 8.7 s |
| A rank's turn ends after 32 new fetches | 603, 761 | 576, 664 | 9.4, 11.4 s |
| That, with f6372c8 | 393, 568 | 421, 584 | 6.1, 8.7 s |
| **After 16, and nothing else** (bbfa6e6) | **447, 517** | **375, 400** | 10.3, 11.7 s |

The wrong guess was that the cure lay at the sockets. Both schedulers there only spread out work that had been taken on already, and the general one made the bystander's trip 15 ms while the flood arrived, which was not traced.
Taking on less is one comparison, and touches no path but the flood's. **It has a price:** the flood is received a tenth to a quarter more slowly, while f6372c8 had made it faster by filling its packets.
That was given up for having one mechanism and not two.

Two pauses of 30 to 60 ms were left, which a log of each round's length told apart:

- **The first receive of a new shape built its view of two million envelopes in one go.** It now waits in the rank's ring while 2,048 are indexed in each round.
  A review found that a flood could arrive faster than that, and keep the receive waiting until the cap. So each arrival indexes one more.
- **At each tick, a little room had all 125 machines invited,** and each sent a window that mostly went back: 15 to 30 ms. Room is now offered to one machine for each 2,048 envelopes, in turn.

[memory.md](../docs/memory.md) has the figures as they are now. What is left of the worst trips is probably the growth of a table, and giving back a queue's memory. That has not been traced.
