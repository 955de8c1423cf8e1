# Ending a leave in time

**The problem.** Promise 4 gives an operation with a lost peer 5 s. A `leave` was up to 2.5 s late in 68 of a million seeds ([how they were found](failures-behind-outages.md#timing-the-leaves)).
It waited until every linked machine had acknowledged it or was lost, so each new fault started another lease.

The library's flush had a clock of its own too. With real processes, one machine was killed before the call and another 2.5 s into it, and the leave took 6.02 s. It now takes 4.5 s.

Ending early has a price. Once the call returns, the machine may be switched off, and a peer that has not heard of the leave then drops the leaver's messages.

## When to stop waiting

| Option | |
|---|---|
| End with the first loss | Argued. If a machine was lost before the call, the leave would return before any other had heard of it. One crash would put the messages at every healthy peer at risk. |
| Cap every leave at 4.5 s | Tried earlier, and dropped because unfinished sends held the leave. With the flush counted, it also fails a leave that meets only a slow receiver and a harmless cut. |
| Cap a leave that has lost a peer, or whose agent has a successor | Built first. It left 10 late leaves in the million, and 1 in 50,000 with `--leavers`. |
| **Cap a leave that has lost a peer, or whose peer has not acknowledged it for 4.5 s and has stopped answering** | None is late in the million, or in 170,000 seeds with other options. |

In 9 of those 11, a paused machine woke for an instant, answered a ping, and was paused again or lost its power. So nothing was lost within the 5 s, and the first rule never applied. The other two were leaves that had
waited out a long pause of their own machine. The limit on a stalled stream was expected to catch all of these. But any acknowledged byte starts it again.

The second rule covers zombies too, so their special case went. The first guess for them had been that a zombie should give up a machine as soon as that turns it away. That was not built, because
an agent that is turned away may still win its place back.

Where a machine has more than 64 links, idle ones wait up to 3.2 s for their turn to carry a leave. Their answers are not counted as overdue, or a harmless cut would fail the leave. A capped leave tells them all in its last second.

## Operations that hold the leave

A leave returns only when nothing can touch the leaver's memory. An aborted send still waits for its answer, and a slice for its lane.

| Option | |
|---|---|
| Give up the link | Argued. The machine may only be in a harmless cut, and the leaver's neighbours would get false errors. |
| End them all at the call | Argued. It would reset connections in leaves that meet no fault. |
| **At the deadline, end them without their answers, and replace the connections whose lanes refer to that memory** | It is what an eviction does. Other endpoints lose only time, and the leave stays in the stream. |

The first tests of this passed without it. The stream stalled in them, and its own limit of 4.4 s ended the leave. Removing the fix line by line showed that. They now put the second fault at the end of a flush.

## The flush

The leave command says how long the flush took and whether it failed. After a flush that has used up the time, the other machines still get 0.2 s.

`flush` had the same fault as `leave`: it reported one peer's death only when the sends to all others had ended. It now returns the error 4.5 s after the call at the latest, and the other sends go on.
The flush inside a leave doesn't do that. The leave would cancel a large send whose receiver is merely slow, and losing a message is worse than a late error. [limits.md](../docs/limits.md) lists it.

## A narrower excuse for restarted leavers

The check of promise 5 restarted a message's clock at any acknowledged restart in its sender's slot, and at every other acknowledgement there. Simply removing the first of those failed 5 of 4,000 seeds with `--leavers`.
In the four that were read, the application had not yet acknowledged the arrival of the sender itself, for which the contract lets a message wait. So the clock now starts at the first acknowledgement that covers the latest
event of the sender's own incarnation, and at no later one. No seed fails for that.

## Late transfers

| Seeds | Cause | |
|---|---|---|
| 1608336 | The ping that was to measure the round trip was lost, and the next left 150 ms later. Meanwhile a block got the window of a short link, and an extra round trip for its confirmation. | Fixed: a new connection repeats that ping. The named test takes 1.17 of its bound without that, and 0.34 with it. |
| 1469078 | A rank restarted while a slice of its write was on the way, so the target replaced the connection. A neighbour's write then waited for two dials in a row. | Open. It needs a way to cancel one slice. |
| 1385051, and 1040874 with `--stops` | A small fetch waits in a control stream behind payloads of up to 64 KB, while blocks for other machines fill the port. Slices give way only to the stream of their own machine. | Open. |
| 1036009 with `--stops` | A third machine was cut off with 2.6 MB on the way to it, which holds the sending port's window for 65 ms. | Open. |
| 1853663 and 1922937, 1037854 with `--stops`, and 1048011 with `--stops` or `--flaps` | All have a cap of under 50 envelopes. The first two take several round trips to reach their messages, and the others were not traced. | Open. |

The extra ping makes many seeds into other runs. So 1469078 and 1040874 now pass by chance, and 1385051, 1037854 and 1048011 are new.

## What else the new runs showed

- **A false death,** in 1039627 and 1049437 with `--leavers`. A process resolves the address of a restarted rank of another job. A roster that was written before the restart then arrives, late because of a cut or a pause.
  Its older incarnation is taken for news of a death. Ignoring that frame would be wrong, as the older incarnation's messages may follow it. It is open.
- **A mistake of the simulation,** in 1428850. An agent took a new seat just before the job's end, and was told to finish before its rank had attached. No launcher does that, and the simulation now waits.
