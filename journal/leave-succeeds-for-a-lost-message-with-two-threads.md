# A leave succeeded for a lost message with two threads

**How it showed.** In two ways. A thread made a buffer-only send that was lost, another thread's flush took the error, and the first thread's leave succeeded, so it never heard of the loss.
Or a thread made a buffer-only send while another's leave waited for a receiver. Both calls succeeded, and the message was gone.

**Cause.** The flush inside a leave belonged to no thread, so [it was owed nothing](flush-succeeds-for-a-lost-message-with-two-threads.md). And it covered only the sends made before it,
while the endpoint took new ones until the farewell, which cancelled them.

**Fix.** A leave flushes as its own thread. From its first moment, a buffer-only send fails with `closed`.

**Cost.** A leave may repeat a loss that another thread's flush has reported.

**Test.** `Endpoints.AThreadsLeaveReportsItsLossThoughAnotherThreadsFlushDidFirst` and `Endpoints.ABufferOnlySendIsRefusedOnceAnotherThreadHasBegunToLeave`.

**Found by.** The developer, while trying to break the fix for flushes.
