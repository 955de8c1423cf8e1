# A leave hid a loss that another thread had flushed

**How it showed.** A thread's buffer-only send is lost, and another thread flushes. The first thread's `leave` then succeeds, so that thread never hears of its loss.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** `Session::leave` flushed as no thread, and so saw only the losses that no flush had reported.

**Why the checks missed it.** `Endpoints.ALeaveDoesNotRepeatALossThatAFlushHasReported` demanded just that. It now demands it only where the sending thread has heard of the loss.

**Fix.** A leave flushes as its calling thread, but leaves out a loss that another flush has reported and whose peer's return has been acknowledged.

Without that exception, [an older bug](leave-repeats-an-old-loss.md) came back: the fault plan `short` had 16 false alarms, from leaves that failed for peers which had long been back. An excuse in its checker was written
and thrown away, since such an error hides the leave's own result, from users and from the checker's other rules.

**Cost.** Such a leave now returns an error. Acknowledging a return walks the unfinished buffer-only sends, and each request takes 8 B more.

**Test.** The case of this name, and `Endpoints.AThreadsLeaveReportsItsLossThoughAnotherThreadsFlushDidFirst`.
