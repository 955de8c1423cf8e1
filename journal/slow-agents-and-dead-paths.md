# Slow agents and dead paths

## The problem

Since [first contacts](first-contacts.md), a large job took every silent stream that loses no packet for one whose agent is slow. So [a filter](bugs/links/filter-that-passes-acknowledgements-gives-late-errors.md) was found after 15 s.
And yet slow agents were still lost, which [ended a team](bugs/team/crowded-host-ends-a-large-team.md) and failed a job of 375 machines on four cores.

## Telling the two apart

| Option | |
|---|---|
| The idle end times its own acknowledgements | Argued. It is exact for this filter, but misses one that drops the answer to a handshake, and a middlebox that acknowledges bytes and drops them. |
| A pong that takes over twice the round trip shows a slow agent | Built, and it failed: 217 printed losses on the crowded core, against 84 before, in one run each. Under lasting load the estimate of the round trip grows until every pong looks prompt. |
| **That, and each heartbeat says whether its sender is behind** | Chosen. An agent knows that by its ticks and its queue of heartbeats. Knocks and redials go only to agents that keep up, and end as soon as they don't. |

With 70 machines in a network namespace, nftables dropped all data from the agents' listening ports. Eight sends, four of them first contacts, failed after 4.40 to 4.53 s.

## Why slow agents were still lost

The datagrams were counted by kind, and each verdict printed the state of its link. The job was that of the crowded team: 66 machines on one core, of which one loses a rank.

| Cause | Found | Now |
|---|---|---|
| A first pong of 280 ms made a link count as long. Its dial then made further tries, and got no excuse. | By reading | A large job makes no further tries. |
| A roster that has changed allowed no excuse, unless an eviction was still unanswered. | In the verdicts | It does once a loss there is known or listed, since the errors don't wait for the roster then. |
| The end that can't dial got no excuse for a second connection, which every eviction calls for. | In the verdicts | It does beside an agent that is behind. The dialler gives the verdict. |
| Under gossip, each suspicion of a machine with a leaver was flooded. After a team's first generation, that is every machine. | 70 to 94 datagrams a second of each agent | Only after a silence of 2 s. They fell to 0 to 12. |
| News of leaves went out in a burst of thin datagrams. | Up to 155 a second at the end of 320 machines | An agent that is behind sends five turns a second. There were up to 111 at 375 machines. |

## What that gained

The host was shared with compilers, and its load decided more than the version did. So only runs that were alternated or simultaneous are compared.

| Job | Before | After |
|---|---|---|
| One barrier on 94 machines and one core, alternately | 11.2 and 15.6 s, with 1,187 and 2,484 datagrams a machine | 8.8 and 10.7 s, with 792 and 1,122 |
| The crowded team, 66 machines, alternately | Four of four finished, with no loss | The same, but one had 35 printed losses |
| The same with 78 machines, side by side | None of three finished. 92, 316 and 407 printed losses | None of three. 5, 8 and 355 |
| `--on-failure rerun`, 70 machines on one core | No end in 40 s | The same |

One barrier on 375 machines and four cores failed before, after 5,648 datagrams a machine, and ended with 0 afterwards, with 2,297. Those were single runs, half an hour apart.
Three runs of the crowded team on 66 machines also gave up with the new code, in a row and with no old one beside them.

## What is left

- **The crowded team is not mended.** Its machine with the dead rank has a 66th of the core, and a link to every other. Its pongs then take longer than a lease, which no rule on streams can help. Rosters that need no link would end that.
- **The team's patience was left alone.** It outlasts losses that heal within that time, and to start it again at each return would break what `next()` promises.
- **`rerun` has two agents and a steward for each machine,** and 70 of those fill a core. Agents had 43% of it, stewards 13%, and no function more than 7%. The first losses were of machine 0, which also runs the attempt's hub.
- **A starved job can still end with 1.** No rule was added against that: the launchers take 15 s of silence for a death, whatever has finished.
- **Suspicions that wait longer for a machine that is behind** would keep gossip off, which nearly doubles a calm job's datagrams. By arithmetic that uses up the time for a missed flood, and it was not built.
