# Ordering the starts of a machine

**The problem.** A machine is paused, somebody starts another in its place, and the first wakes up. Both answer a fresh challenge, so the
challenge alone can't say which is current. Each start used to count on from the table that it was given, and
[four rules](what-the-simulation-found.md#which-agent-holds-a-place) were tried for counts that tie or go backwards. The best of them still let a zombie
take its successor's place, after which the successor was banned for good. The simulation showed it once its checks stopped excusing it: about 440 seeds
in a million never saw a restarted rank come back, and 2 in 43,000 reported a live peer as lost.

All four rules share a flaw. A count only rises where the last start was heard of, and the hard case is the informant that missed it.

## Options

| | Why not, or what it gave |
|---|---|
| Reserve the count at a majority, like a ballot | Safe while majorities remember. But two of three machines must be able to rejoin through the third, and agents forget when they restart. Argued, not built. |
| Let a newcomer raise its count when it meets a higher one | A zombie that was paused while new would raise its own. Argued, not built. |
| Compare ages: the younger wins | Built earlier. A zombie whose clock stood still looks young: 2 of 24,000 seeds failed. |
| **Compare births, on a clock of the job's own** | Chosen. Of 400,000 seeds, 8 failed over restarts, for the reasons below. |

A birth is fixed when the machine takes its seat, so nothing that happens to the zombie afterwards can change it. And the clock runs at the informant
whether or not it heard of the last start. It is each agent's monotonic clock, moved forward whenever a beat shows a later one, so a wrong wall clock doesn't
enter, and a clock that stood still is right again at the first beat. A seat is also always later than that of any start that the informant does know.

That made the rule simpler, too. Cards have one total order, a machine only moves up it, and the list of banned predecessors is gone. The challenge still decides
whether a higher card is believed.

## What else it took

- **The simulated informant answered with a stale clock.** Some seeds restarted a machine twice within a millisecond, and read the age as of the
  engine's last event. A real agent reads the clock first, and now the simulated one does.
- **Telling the zombie.** Two successors that had each been given the other's predecessor talked to the zombies for ever. A zombie's challenge is now answered with
  its successor's card, and it passes that on to whoever still deals with it.
- **Briefing the newcomer.** Two machines that rejoin at once don't have each other's addresses. They used to ask for them only after a lease had run out, and the
  informant could be dead by then. Neighbours now send a newcomer every card that has moved, as soon as they have accepted it.
- **Telling the zombie unasked.** Two zombies that each met the other's successor first had no reason to talk again, and they were the only bridge between the
  successors (2 seeds in 1.3 million). An agent that accepts a card now tells the address of the one that it replaces.
- **Leaving the age with the launcher.** An agent whose clock had stood still caught up by beats, and its replacement started from the launcher's count again. That was three
  of the four wrong orders that were traced in two million seeds. The agent now tells its launcher of each jump.

## What is left

In 2 of 400,000 seeds, every agent that knew either of two new addresses died before it could pass one on. Nothing but a fixed address or a broadcast would join them
again, so the checks treat it as a cut, and only if no chain of live agents' tables connects the two.

Both that and the wrong order were [taken up later](a-seat-that-comes-too-early.md).
