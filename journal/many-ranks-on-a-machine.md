# Many ranks on a machine

**Decision.** One agent with one engine serves up to 128 ranks. Its threads follow the cores and the stuck ranks, and what it keeps for a rank is mostly that rank's own shared memory. The engine is not divided.

## The problem

At 895818f an agent of 128 ranks had 134 threads and 445 MB, as each rank had a thread for its copies. The aim was threads that follow the cores, and 2 MB a rank beyond the budgets.

## What it takes now

[Copying without the engine lock](copying-without-the-engine-lock.md) removed those threads. This is one machine of 128 ranks on four cores, each sending to the next:

| After | Threads | Private, MB | Channels, MB | Send pools, MB |
|---|---|---|---|---|
| Joining | 8 | 0.9 | 6.7 | |
| 1,500 messages of 2 KB each | 8 | 8.1 | 150 | 6 |
| Bursts of 20 of 60 KB, and one of 4 MB | 8 | 9.5 | 152 | 156 |

That is 1.3 MB a rank beyond the send pools, which are a budget, and take what the largest burst has needed. Channels and pools are the ranks' pages too, so the machine has them once.
A rank that has been round both of its rings with the longest records reaches 2.4 MB. A shorter ring of commands would bring that under 2, and was not tried.

A like run on 04493d6a, which has pair rings, on three busy cores, had 12 threads throughout. The agent had 5.5 MB resident after joining and 37 MB after the small messages.
After the bursts it had 8 MB of its own and 216 MB shared, which is 1.8 MB a rank with the budgets included.

With a rank on each of 128 cores, the agent has a copy worker and a polling thread for each core, and about six more threads. One is added for each rank that is stuck in a page. A core's staging buffer of 256 KB is shared by its two threads, and is made on first use.
Each rank then has ten threads of the library, of which eight are couriers that sleep. No such host was at hand, so this paragraph is read from the code.

## What would not reach 128 busy ranks

All of this is argued.

- Ranks match their own messages, neighbours use pair rings, and each core has a copy worker. Those grow with the cores, up to eight lanes each way for each other machine.
- Small messages and accesses that cross the engine don't: it carries about a million a second. [A later page](offloading-the-engine.md) has what was done about that.
- The next step is one engine for each group of peer machines, with a ring of commands for each. That keeps one stream and one batch for each machine, but must share the budgets and each rank's ring of reports.
  It gains nothing with the one or two peers that a host of 32 cores can show, so it was not built. Until then, a node can be started as several machines, such as one for each NUMA domain.

`ManyRanks.*` holds the agent of 128 ranks to 32 threads, and 2 MB a rank. On a loaded host the count once grew, as each slow copy started a stand-by thread and none ever ended. Those beyond six now do.
