# Slow agents and dead paths

## The problem

Since [first contacts](first-contacts.md), a large job took every silent stream that loses no packet for one whose agent is slow. So [a filter](bugs/links/filter-that-passes-acknowledgements-gives-late-errors.md) was found after 15 s.
And yet slow agents were still lost, which [ended a team](bugs/team/crowded-host-ends-a-large-team.md) and failed a job of 375 machines on four cores.

## Telling the two apart

| Option | |
|---|---|
| The idle end times its own acknowledgements | Argued. It is exact for this filter, but misses one that drops the answer to a handshake, and a middlebox that acknowledges bytes and drops them. |
| A pong that takes over twice the round trip shows a slow agent | Built, and it failed: 217 losses on the crowded core, against 84 before. Under lasting load the estimate of the round trip grows until every pong looks prompt. |
| **That, and each heartbeat says whether its sender is behind** | Chosen. An agent knows that by its ticks and its queue of heartbeats. Knocks and redials go only to agents that keep up, and end as soon as they don't. |
