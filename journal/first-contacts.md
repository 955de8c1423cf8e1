# First contacts

## The problem

On 500 real machines, [reads that go to any rank](where-the-time-goes.md) took 5.7 s for one step, and lost live machines in the next. That network holds a first packet for seconds, and some of its machines are starved.
Nothing said whether the lost ones had been silent. So an agent now prints its evidence with each loss, and what follows was found with that line.

**The retries were the load.** Each was harmless on one link, but a slow machine has 499.

| What | When | Now, with over 32 links |
|---|---|---|
| Up to eight lanes each way, in case a region is read | For every link whose first pong took over 4 ms | When a transfer needs them |
| A ping that asks the other end to dial | At each tick | Every 400 ms |
| A knock, which is a whole connection | At each tick, from a second into a stall | Twice a second, and only if packets are lost |
| A redial, which ends a handshake that only waits for an agent | After 1 and 2 s, and at once after a silence | Only if packets are lost |
| Further tries of a dial | At each tick, if the first pong took over 280 ms | Never |
| An acknowledgement that nobody waits for | At the next tick | After 150 ms without a frame |
| A pong | For every ping of a standing queue | In a large job, for each machine's latest |
| A pull of a gossip table, which is a first contact itself | 40 a second, at random | Three of four go to a neighbour |

100 machines with `--far-reads`, 6 ms of round trip and four cores opened 25,058 connections for their 4,950 links before, and 8,817 after. With fixed neighbours they had opened 9,661.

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
| The other kernel's acknowledgement answers a knock | Lost, after 49,000. It is the commit "among many links, a busy agent's kernel answers knocks for it". |
| **The stream's own connection is the knock** | Chosen. A dial has a keepalive, and a stream repeats an acknowledgement. An end that can't dial says for how long it has waited, and the other gives the verdict. |

The price is that a middlebox which acknowledges bytes and drops them is found after 15 s, as one that passes only knocks is.

## Tests

`tests/sim/first_contacts_test.cpp` holds first packets for up to 2.1 s each way. Random seeds seldom have 33 links, so 4,500 were run on a build in which every agent took its links for many.
They found that the end which doesn't dial must not wait for a call while its connection is sound.
