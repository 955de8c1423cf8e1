# A leave that lingered lost confirmed messages

**How it showed.** A rank's `leave` returned the error for a buffer-only send to a dead rank, and its process ended by `_exit`. A result that it had sent successfully to a live rank was lost.

**Found by.** The promise check.

**Cause.** To [report that loss in time](leave-holds-back-a-loss.md), the leave had been made to return before its farewell. Peers heard of a death.

**Fix.** That change is undone, as a late error is less bad than a lost message.

**Cost.** The late error is back.

**Test.** `tests/cases/lingering-leave-loses-confirmed-messages`.
