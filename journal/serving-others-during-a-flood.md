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

**Not solved.** The first receive of a new shape builds its view in one go, and the agent does nothing else meanwhile. With a million envelopes,
the bystander's worst round trip in that stretch was 43 ms, on a host whose own noise reached 36 ms.

**Not solved either.** On an idle EPYC, the bystander's median is 2.6 to 3.3 ms for as long as the million receives are posted, in seven runs of two builds. The agent takes 11 us for each, and has no idle time.
The guess is that each round of its loop then serves all 125 connections, and that the bystander waits for two rounds. That has not been traced.
