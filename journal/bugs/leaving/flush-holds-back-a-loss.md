# A flush held back a loss

**How it showed.** A rank flushed sends to two peers, and one died. The flush said so only when the other had posted its receive, which was 12 s later, or never if that one waited for the flusher.

**Found by.** The audit of 99c9612.

**Cause.** A flush waited for all its sends before it looked for a loss.

**Fix.** Once it has a loss, a flush waits 0.2 s more at most, so that the other sends to the same peer end within it. The rest go on. A flush whose timeout ends first reports the loss too.
The flush inside a leave still waits for live receivers, because the leave would cancel their messages.

**Cost.** After a flush has failed, sends may be unfinished and hold their budget.

**Test.** `Fault.FlushReportsADeathInTimeWhileAnotherSendAwaitsItsReceive` in `tests/rank/conformance/faults.cpp`, and `tests/cases/flush-holds-back-a-loss`.
