# First contacts

## The problem

On 500 real machines, [reads that go to any rank](where-the-time-goes.md) took 5.7 s for one step, and lost live machines in the next. That network holds a first packet for seconds, and some of its machines are starved.
Nothing said whether the lost ones had been silent. So an agent now prints its evidence with each loss, and what follows was found with that line.

**The retries were the load.** Each was harmless on one link, but a slow machine has 499.

| What | When | Now |
|---|---|---|
| Up to eight lanes each way, in case a region is read | For every link whose first pong took over 4 ms | When a transfer needs them |
| A ping that asks the other end to dial | At each tick | Every 400 ms |
| A knock, which is a whole connection | At each tick, from a second into a stall | Twice a second, and only if packets are lost |
| A redial, which ends a handshake that only waits for an agent | After 1 and 2 s, and at once after a silence | Only if packets are lost |
| Further tries of a dial | At each tick, if the first pong took over 280 ms | Never |
| An acknowledgement that nobody waits for | At the next tick | After 150 ms without a frame |
| A pong | For every ping of a standing queue | In a large job, for each machine's latest |
| A pull of a gossip table, which is a first contact itself | 40 a second, at random | Three of four go to a neighbour |

The rows on lanes, further tries and acknowledgements hold for an agent with over 32 links. The others hold throughout a large job too, since every machine links to one that has lost a rank.

These are single runs of `orrery bench larkspur --scale 0.05 --steps 4 --sleep-compute`, with a rank on each machine, 6 ms of round trip, and four cores of a busy host. The counts are firmer than the times.
The changes were not timed apart, and the old build is of some hours before, so other work is in the difference.

| Machines | Step with fixed neighbours, ms | With `--far-reads` | Its first step | Its connections |
|---:|---|---|---|---|
| 34 | 460, now 458 | 459, now 454 | 539, now 619 | 2,557, now 2,707 |
| 70 | 769, now 680 | 852, now 897 | 1,706, now 1,187 | 11,421, now 5,299 |
| 100 | 1,194, now 1,274 | 1,886, now 1,477 | 3,910, now 2,139 | 24,699, now 8,716 |

## How long a first contact may take

A new lease ended 3 s after the post. The promise allows more only if the machine is known to have been alive since, because the errors of a death count from the death.
So a first contact that is unanswered for 1.5 s turns gossip on, and a lease whose machine the tables vouch for lasts until 4.4 s after the post, or after the last answer.
The other end learns the time of that post from its introduction. A path that holds its packets for longer, both ways added up, can't be told from a cut, and still costs the machine.

| Option | |
|---|---|
| The stream's acknowledgements renew the lease | Argued. They say nothing of a stopped rank, whose deadline a pong carries. |
| No news is good news | Argued. It needs rules for lost floods, isolation and the change to gossip, all of which the table has already. |
| **Gossip vouches** | Chosen. |

## A busy agent or a firewall

A stream that carries nothing for 4.4 s while pongs come counts as cut, unless [a knock](knocks.md) is answered. But a knock waits in the same queue as the handshake.

| Option | 100 machines on one core, all to all |
|---|---|
| Fewer knocks | Machines are lost, after 32,000 connections. |
| The other kernel's acknowledgement answers a knock | Lost, after 49,000. It is b1038a09. |
| **The stream's own connection is the knock** | Chosen. A dial has a keepalive, and a stream repeats an acknowledgement. An end that can't dial says for how long it has waited, and the other gives the verdict. |

That put the first loss off from 4.4 s to 12 s or more in one run, and not at all in another. [The case](bugs/membership/crowded-host-loses-machines-that-answer.md) stays open.
The price is that a middlebox which acknowledges bytes and drops them is found after 15 s, as one that passes only knocks is. That is now so [only beside a slow agent](slow-agents-and-dead-paths.md).

## Tests

`tests/sim/first_contacts_test.cpp` holds first packets for up to 2.1 s each way. Random seeds seldom have 33 links, so some 20,000 were run over the versions, on a build in which every agent took its links for many.
They found that the end which doesn't dial must not wait for a call while its connection is sound, and that a dialler must believe a heartbeat which says that its dial has been dropped.
One seed of a later version, with two machines, had a late leave in a zombie that woke while its only peer was paused. By reading, it took that for a suspension. That was not confirmed.

## What is left

- **A lease for each link.** A machine that has posted to 499 others sends and takes 750 datagrams a second for good, by arithmetic, which is more than its reads take at `--scale 0.05`.
- **A first read still takes four round trips,** and `Links::flush` a call for each machine. The handshake and a link's allocations were not changed, nor timed apart.
- **An end that can't dial, and waits for a second connection,** still needs a knock or a dial from the other. A starved dialler costs it the link.
- **On round trips of over 50 ms,** the first large read over one of many links waits for its lane, by arithmetic beyond promise 5. Knocks in a silence are gone from large jobs too, so cuts in a row on long links are untested there.
- **The end of a job is as it was.** One barrier and the exit cost 210, 1,090 and 3,600 datagrams a machine at 125, 250 and 375 machines on four busy cores, start-up included. The last failed, as the old build did.
  Suspicions of machines whose ranks have left are still flooded under gossip. A notice that tells of many machines' leaves would end that, and was not built.
- **`--on-failure rerun`** took 4.6 and 11.2 s for that job on 70 and 125 machines, and lost live neighbours at 250. The same four cores were full.
