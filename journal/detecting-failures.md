# Detecting failures

**This was decided by argument.** Only the chosen design was built, and the figures are arithmetic on its constants.

## The problem

The [contract](../docs/contract.md) asks three things at once. A silence of 2 s causes no error, and a lasting one causes errors
by 5 s. A wildcard receive fails within those 5 s if *any* member dies, even one that this machine never spoke to. And a cut between
two machines costs nobody else a peer. So there are two questions: "can I reach it?", which only the asker can answer, and "has
anyone died?", which concerns all 500 machines.

## The options

**A lease between every pair.** It is the simplest, and was our first plan. But it is quadratic: with a challenge and an echo each
way twice a second, a machine sends 2,000 datagrams a second and the job a million, and an idle agent never sleeps for long. It also
answers too much. A cut between any two machines would fail the wildcards at both, though they had no business with each other.

**Verdicts by gossip,** as in SWIM, or ULFM's ring. The load is constant, but a watcher that hears nothing can't tell a cut pair
from a death. If its word is taken, one bad path removes a healthy machine from everybody. If others probe on its behalf first,
the machine is declared alive, and the watcher's own operations hang. And the timing is a probability, where we need a bound.

**Chosen: leases on few, and news that carries no verdict.** A machine holds leases on those that it has business with, and on its
neighbours, which are a power of two away around the job: 18 of 499. When a neighbour has been silent for a second, the watcher
floods a notice along the neighbours. All it says is "look at this machine". Whoever gets an echo forgets the matter, and whoever
doesn't lets a lease of its own run out. A false alarm costs one challenge from each machine, so it can be raised early, and that
is what makes the timing work.

| 500 machines, idle | Every pair | Chosen |
|---|---|---|
| Datagrams a second, from a machine | 1,996 | 72 |
| In the job | 998,000 | 36,000 |
| For each suspicion, and again every 1.1 s while it lasts | none | about 9,000 notices and 500 challenges |

Powers of two give every machine watchers near and far, so losing a rack doesn't take a machine together with all its watchers, and
news reaches all 500 in four hops. A machine that finds most of its neighbours silent can expect no news, and looks at everyone.

A rank's death travels the same way. The news makes each machine open a link, and the fact itself comes in that stream, in order
with the rank's messages.

## The 5 seconds

A lease lasts 3.5 s from when the last answered challenge was *sent*. It is renewed at 0.5 s, and then tried every 0.1 s, or
[every 0.4 s where haste decides nothing](false-losses-on-a-busy-host.md). A new lease
starts out 0.5 s old. Timers are looked at every 50 ms. The fault is at 0.

| Case | Steps | Error at |
|---|---|---|
| A cut of 2 s | The lease is at most 0.55 s old at the cut, and 2.7 s at the first challenge after it | never: 0.8 s to spare |
| A machine with a lease on the dead one | The lease runs out | 2.95 to 3.55 s |
| The same, if they are not neighbours | Such a lease is [renewed, and ends, 0.5 s later](on-real-machines.md#leases) | 2.95 to 4.05 s |
| A first post to it, at 0 | A new lease runs out | 3.05 s |
| A wildcard on any other machine | Suspicion by 1.05 s, the flood, then a new lease of 3.05 s | 4.1 s, and the flood |
| A wildcard on a machine that is cut off | It suspects its neighbours by 1.05 s, and looks at everyone, with leases of 2.55 s | 3.6 s |
| A wildcard on a machine that missed the first news | The repeat by 2.15 s, then a lease of 2.55 s | 4.7 s, and the flood |
| The far end of a cut pair, after a first post at 0 | Suspicion at 0.55 s, an introduction through a third machine, a new lease | 3.6 s |
| Datagrams pass, and TCP doesn't | Fresh connections at 1, 2 and 4 s, then the link is given up | 4.45 s |

Had the watcher waited for its own verdict before telling anyone, the fourth row would be 6.6 s.

Beats are datagrams because TCP, after a 2 s cut, may not retransmit before 3 s or later. For the same reason a stalled stream gets a
fresh connection as soon as the lease is fresh again.

## What it costs

- Neighbours do hold leases without business, so a cut between two of *them* fails wildcards at both ends. That is 18 of a machine's 499
  pairs instead of all, but in a job of up to five machines it is every pair.
- A link is never closed for idleness. A job in which all machines talk to all ends up with a lease for every pair after all. In a large job, [those now lapse](nothing-grows-with-the-square.md).
- News can be missed, and a machine can die together with all of its neighbours. [Both took further rules.](closing-the-known-breaches.md#what-tighter-checks-found)

## A watcher that was paused itself

An agent timed a rank's silence in its own ticks, so that a pause of the whole machine would accuse nobody. The independent check then paused an agent for a harmless 2 s, and
stopped one of its ranks meanwhile: the loss was reported after 5.5 s. The simulation had missed it, as its deadline starts again when a machine wakes.

Counting real time instead would accuse every rank after a long pause. So a pulse is now the time at which it was given, and a gap in the watching counts, less 0.7 s, and never for
the last second of the lease. A rank that runs has then always had a second to show it, and one that doesn't is reported within 4.2 s. The discount was a second at first, which left that fault at 5.008 s from the agent's pause. Ranks watch their agent by the same rule.

## The design in detail

[The manual](../docs/failures.md) keeps only the outline of this. The figures are those of wire version 18.

### How failures are found

[contract.md](../docs/contract.md#4-failure) says what a program sees. This page says who notices each failure. The code is in `src/core/membership`, `link` and `endpoint`.

| What fails | Who notices, and how | What follows |
|---|---|---|
| A TCP connection | Either agent: a reset, or a second in which it has carried no byte of what is awaited. Long round trips get longer. The sender times each lane. An idle link is probed while an operation waits for its machine. | A new one resumes each stream at the same byte. No operation fails. An agent that lacks descriptors closes idle connections in this way, until they are needed. |
| Every TCP connection, while heartbeats pass | Either agent: 4.4 s in which the stream has carried nothing, and no **knock** has been answered. That is a spare connection with one packet of full size. | The epoch ends. A full queue, a lossy link or cuts in a row only cost time, as some knocks pass. If nothing else does for 15 s, the epoch ends too. Cuts and short lulls don't count towards that. |
| A rank dies | Its agent, from the kernel | Linked machines hear of it in their streams, after the rank's last message. News makes the others open a link. |
| A rank leaves | Its agent | Linked machines hear of it in their streams, and so do the neighbours, which tell the others before those can take it for lost. An agent without a launcher may be killed with its last rank, so it then tells every machine itself. |
| A rank is exiting | Its agent: a copy fails, and so does one of its guard page | It counts as dead, not as a bad buffer. What failed waits for that news, so that the application hears it first. |
| A rank is stopped | Its agent: no pulse and no user time for 3.5 s, or up to 4.2 s if the agent was paused meanwhile | The same, and the rank is told if it runs again. |
| A rank dies or stops, and an outage holds up the news | Each machine for itself, as pongs list such ranks | The lease ends sooner, or that rank alone is evicted. What it still has in the stream is refused. |
| This machine is paused | Its agent: a gap between ticks, or a neighbour's clock that has run ahead | Deadlines count from before the pause. After a second or more, it takes a lease on every machine. |
| The whole job is suspended | Each agent as it wakes, before it reads anything else: the clocks of the machines that it watches have stood still too | Its clock [leaves that time out](../docs/contract.md#4-failure). |
| A machine, or the path to it | Each machine for itself: no pong for 3.5 s, or 4 s beyond its neighbours | The epoch ends. All that was in flight fails at both ends, and no frame of it is read again. |
| A path that damages bytes | The receiving agent, by the [checksum](../docs/security.md#the-checksum) | A new connection repeats them, in shorter slices, and goes on within a long frame. After 2.6 s without progress the epoch ends. |
| A path that drops large packets only | The sending agent: new connections stay stuck on a large packet for 2.6 s while heartbeats pass, or for 3 s if they pass only at times, and no knock is answered. | The same, and the errors say that small packets pass. |
| An agent | Its ranks' watchdogs | They make sure that it is gone, then fail their requests, and attach to a successor. That has the ledger, so it knows every slot and peer. |

These are the times under the usual `--error-deadline` of 5 s. A shorter one shortens them all in proportion, with more heartbeats. A longer one lengthens only those after which a peer is given up,
so work still resumes promptly after an outage. `core/timing.hpp` derives them, and asserts that they fit under every deadline.

There is no master. A machine holds leases on those that it has business with, and on those a power of two away. News of a
silence only asks the others to look for themselves, with a shorter lease if the news is late. A peer that returns is reported to the application, which acknowledges it to
go on.

In a job of over 64 machines, two more rules keep a machine's cost from growing with the job.

- **News covers a machine's further endpoints** as it does its ranks. So a wildcard or a collective over them, as in MPI or a team, opens no link.
- **The lease of a link that only news has opened lapses** once nothing has used or awaited it for 6 s. The connection stays, and the first post starts a lease that lasts. A wildcard that waits keeps the leases of all links.

### Slow machines, and first contacts

A slow machine gets the retries of all its peers. So in a large job, or with over 32 links, an agent pings less often and knocks at most twice a second. It neither knocks nor redials while the other kernel acknowledges all that it sends, for [up to 15 s](../docs/limits.md#errors-and-recovery-promise-4).
In a large job, a lease also waits until 4.4 s after the last answer or the first post, while [gossip](#many-failures-at-once) shows that others hear the machine.

An agent that gives a machine up prints its evidence:

    orrery-agent: machine 4 drops machine 9 at 10.0.0.9:41329 (loss 1), as its lease has run out; last heartbeat: 86 ms ago;
    last answered ping: 4012 ms ago, and 9 since; stream: connected, stalled 3950 ms; own last pause: 0 ms, never

A recent heartbeat shows a machine that is slow, or can't hear. A ping counts from when it was sent. After four losses, an agent tells only of the 8th, the 16th and so on.

### Many failures at once

In a job of over 64 machines, each kind of datagram has
[a limit](../docs/scale.md#what-an-agent-sends-at-most). An agent that reaches one, or hears of 19 suspects in a second, turns on **gossip** for the whole job, until 4 s after anybody last needed it.
Agents then pull tables, mostly from neighbours, that say when each machine last answered anybody, and no longer flood suspicions.

Hearsay only keeps a machine alive, and a link still needs its own pongs, and no machine is given up on another's word. A machine that
never had a link, and whose ranks are unchanged, returns without one. An agent that is behind waits longer as far as the deadline allows, sends fewer pings, and answers only each machine's latest.
