# One speaker for each machine

**The problem.** With next to no traffic, the median step on real machines still grew from 1.012 on 4 machines to 1.027 on 32. All that crosses the network then is the barrier before the step and the allreduce that ends it.
Both ignored where ranks are: 160 ranks took eight or nine rounds, most of them across machines, and 4,000 ranks sent eight times the messages that 500 machines need.

| Option | Hops between machines, one after another, for 32 and 500 machines | |
|---|---|---|
| Doubling among all ranks, as it was | about 7, and 10 | |
| Combine on each machine, and double among one rank of each | 5, and 10 | Two of the ten are for the machines beyond a power of two. Not built by itself. |
| **The same, in teams of eight** (759eacb) | 2, and 5 | A short message costs microseconds to send, and a hop a millisecond here. |

Values over 8 KB still go in pairs, as a team would send them seven times for three rounds saved. Within one machine the allreduce is as it was, and the barrier is now an allreduce of nothing.

| Larkspur's median step, three alternating runs | Before | After |
|---|---|---|
| 8 real machines of 5 ranks, 50 steps | 1.015, 1.013, 1.014 | 1.009, 1.008, 1.008 |
| The reference setting on one host, 300 steps | 1.015, 1.014, 1.014 | 1.016, 1.014, 1.014 |
| Its p99 | 1.043, 1.029, 1.030 | 1.028, 1.026, 1.024 |

"After" also has [the changes to windows](what-the-sockets-showed.md), so the gain is not this change's alone. The worst steps on real machines did not improve: those are late blocks, stolen time and pauses.

**The price** is that the order of a floating-point sum now follows the layout. All members still get the same bits.

**Two hangs came with it,** both found by a second reading, and both from members that disagreed on the schedule (6b90fe6).
- Members that were given short and long values by mistake waited for different partners, so nobody ever saw a wrong length. Long values now begin with a roll call in teams.
- Groups of addresses had been left flat, but members need only agree on the context, not on how they made the group. An address names its job and machine, which is enough.

**Since then,** the speaker is called the leader, and [other schedules](collective-algorithms.md) have replaced the pairs and the roll call.
