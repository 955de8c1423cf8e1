# A leave holds back a loss

**How it showed.** A rank left with buffer-only sends to two peers, and one died. The leave failed only when the other posted its receive, 7 s after the death.

**Found by.** The developer, while fixing the same in `flush`.

**Cause.** The flush inside a leave waits for live receivers, unlike [one that is called by itself](flush-holds-back-a-loss.md).

**Fix.** None, as each way breaks something worse. The live peer's bytes stay with the sender until its receive is posted, since that peer's budget is fixed. Once `leave` has returned, the process may exit
and its machine may be switched off. So ending the leave at 5 s loses a message between two live ranks because a third has died, against "Leaving cleanly flushes them first" and "Peers that were not
involved carry on throughout". Handing the bytes to the agent only moves the wait to the launcher, and loses them when the machine goes. A late error was preferred to lost data.

A leave that returned its error and let a thread finish was built in fbcbce4, and undone, since it [lost confirmed messages](lingering-leave-loses-confirmed-messages.md). It could be tried again if the agent
took the end of such a process for its leave. The unfinished sends to live peers would still be lost then, and a released manual says that a leave which gives this error has gone ahead.
To have the live peer collect the bytes within its budget [needs a new protocol](wildcard-waits-behind-a-leavers-send.md), and would not help past 8 MB.

No fix can cover every length. Take a live peer that posts its receive after 6 s, and a message of more than its budget for unexpected bytes. At 5 s the bytes are still on the leaver's machine, as the contract's limits demand.
Promise 4 wants the leave to have returned by then, and the machine may go as soon as it has. So one of the late error, the lost message and the overdrawn budget is bound to happen.

**Cost.** If the live peer waits for the leaver's recovery before it receives, both wait for ever. A `flush` before the leave avoids that.

**Test.** `tests/cases/leave-holds-back-a-loss`, which is marked as open.
