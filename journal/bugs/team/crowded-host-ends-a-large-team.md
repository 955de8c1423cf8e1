# A crowded host ends a large team

**How it showed.** Two teams of 132 processes on 66 machines shared four cores, and failed in eight runs of eight. One on two cores never got its first generation. One that is confined to a core once it has a confirmed checkpoint ends with `no_quorum` after a single kill, so that checkpoint is lost.

**Found by.** A developer, a model, who ran [the large team's case](large-team-outlives-a-killed-rank.md) under load.

**Cause.** Every ballot was logged, and every event between two ranks of even numbers. In the run on one core:

| After the first ballot | What happened |
|---:|---|
| 1.3 s | The leader's request had not reached the others, so they began to stand too. There were 132 ballots in all, and each makes up to 32 first contacts, and more with each retry. |
| 3.8 s | The first live machine was reported lost, which was the leader's. 4,290 such events followed, and no return. |
| 15 s | The case's patience ended. No ballot had got a quorum. |

All of those losses were `peer_unreachable`. No rank was reported stopped, and no agent lost, so none was silent for a lease. The datagrams were not recorded. This fits [a crowded host that loses machines that answer](../membership/crowded-host-loses-machines-that-answer.md). The team adds to the load: on two cores, its polls and the waiting threads that each of them wakes took about half of the time.

No generation was seen to start from too old a step. The team stops, and says why.

**Fix.** None has worked. Each of these had one run, beside a heavy load:

- A team's thread polls every millisecond for as long as a send is unfinished. With that only for 20 ms after each send, the job on two cores still lost live machines, and had no generation after 12 s.
- That, with the application's thread woken only for a change, and candidates that wait eight times as long. The ballots fell from 132 to 17, and the false losses from 4,290 to 1,978. But those began while there was only one leader, and the team ended as before.
- [One speaker for each machine](../../one-message-for-each-machine.md), with a thread that sleeps until it has news. The team's threads then had 4% of the core, the agents 42% and the endpoints' watchdogs 27%. The first live machine was lost before any ballot had begun.
- More patience. With 100 s of it, there was no generation after 54 s. Before the kill, the idle agents already took 56% of the core, and after it 74 to 80%, against at most 7% for the team's threads.

So calming the team is not enough, and the links have to outlast a slow host first.

The agents' evidence has since shown where it starts. Every machine links to the one that has lost the rank, and each asked it to dial at every tick. With [rarer retries](../../first-contacts.md), the team finished in three runs of seven, beside a heavy load.
In the others, a link to a starved agent still stalled for 4.4 s, or its pongs were as late.

[Three causes of those stalls](../../slow-agents-and-dead-paths.md#why-slow-agents-were-still-lost) have since gone, and so has a flood. The case still fails when the core is full enough: the first losses are then of leases, whose pongs take over 3 s.

**Cost.** None.

**Test.** The case of this name, which is expected to fail. Its team has a patience of 15 s, to keep it short.
