# A leave succeeded, and dropped another thread's buffer-only send

**How it showed.** One thread was in `leave`, and another's `send_buffered` succeeded meanwhile. The leave cancelled that send and succeeded, and the receiver got `message_withdrawn`.

**Found by.** A tester of the client libraries. The developer who was reviewing `leave` found it at the same time.

**Cause.** The leave flushed only the sends made before it, and admitted further ones until that flush had ended.

**Fix.** From the start of a leave, buffer-only sends fail with `closed`.

**Cost.** None.

**Test.** `tests/cases/leave-succeeds-and-drops-another-threads-buffered-send`, and `Endpoints.ABufferOnlySendIsRefusedOnceAnotherThreadHasBegunToLeave`.
