# A leave hid a loss that another thread had flushed

**How it showed.** A thread's buffer-only send is lost, and another thread flushes. The first thread's `leave` then succeeds, so that thread never hears of its loss.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** `Session::leave` flushed as no thread, and so saw only the losses that no flush had reported.

**Why the checks missed it.** `Endpoints.ALeaveDoesNotRepeatALossThatAFlushHasReported` demanded just that. It now demands it only where the sending thread has heard of the loss.

**Fix.** A leave flushes as its calling thread.

**Cost.** Such a leave now returns an error.

**Test.** The case of this name, and `Endpoints.AThreadsLeaveReportsItsLossThoughAnotherThreadsFlushDidFirst`.
