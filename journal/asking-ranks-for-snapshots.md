# Asking ranks for snapshots

**Decision.** When somebody looks, the agent asks each rank for a snapshot with a report, and the rank answers with commands. The census goes out when all have
answered, or after 0.5 s. Ages come from a time that the library's own threads refresh.

## The problem

`orrery status` and the metrics read the agent's matcher ([seeing-inside.md](seeing-inside.md)). Once each rank matched in its own memory, the agent knew nothing
of waiting receives, of the tags of unmatched messages, or of sends that wait for a pair's ring. A tag mismatch or a cycle of receives could no longer be found.

## How the agent learns of them

Only the last option was built. The others were rejected by argument.

| Option | What speaks against it |
|---|---|
| The rank keeps its queues mirrored in shared memory | It alone shows a held rank's receives. But each receive would write a second record, on the path that the move was meant to shorten. |
| The agent reads the matcher out of the rank's memory | It also works on a held rank. But the agent would follow pointers through containers that may be half changed, or scribbled on. |
| The rank writes a snapshot into shared memory when asked | It needs 1 MB more in each channel, a way to hand it over, and new methods in both hosts and in the simulation. It still needs the report, and a command to wake the agent. |
| **The rank answers with commands** | A long answer shares the command ring with the application's sends. Both rings, their checks and their wake-ups exist already, so the simulation runs it as it is. |

A rank has at most one request open. So a debugger's hold of an hour leaves one report in the ring, and only the first look waits for it. The agent takes no more entries than
it asked for, writes the slot into each itself, and ends a rank whose answer is malformed, as it does for any other command.

**The price is that a held rank's receives can't be seen.** Its last snapshot could be shown instead, but it may be minutes old and would suggest cycles that are long over.

These are times of the whole command, on 8 cores of a shared Xeon virtual machine:

| `orrery status` of | ms |
|---|---|
| 2 ranks of one machine, median of 15 | 6 |
| 64 ranks of one machine, in a barrier | 11 |
| A million unmatched messages, of which 8,192 are listed as JSON | 71 |
| 2 ranks of which one is stopped: the first look, and the next two | 528, 10, 8 |

An idle rank's progress thread woke 0 times in 2 s, and twice for one look.

## What a receive's age costs

A rank posted and cancelled a receive in a loop. Each figure is the median of 7 alternating runs, in ns for the pair of calls.

| The stamp | ns | Range |
|---|---|---|
| None | 92.1 | 90.9 to 119 |
| `CLOCK_MONOTONIC_COARSE` | 93.6 | 92.6 to 102 |
| **A word that the progress thread and the keeper refresh** | 90.6 | 90.1 to 121 |

The word can't be told from no stamp at all. The kernel's coarse clock costs about 3 ns more than the word, which is less than the 5 ns that we had supposed. The keeper wakes every 125 ms
in any case, so ages are good to about that, and findings need waits of a second. The first test of this passed without the keeper's refresh: a thread of the
application gave the snapshot, by the same stale time that had stamped the receive. The test's rank now leaves the library first.

## Traces

The matcher's events reach the file late and with the rank's own times. Each operation's events still come in order, because they share the command ring with the commands that
lead to the agent's events. So the reader only has to sort whole operations. Two things did break. Nobody completed a dead rank's receives, which then lasted to the end of the trace, so the agent now
marks the death. And one scribbled time could stretch the whole timeline, so the agent keeps each between its own start and the present.
