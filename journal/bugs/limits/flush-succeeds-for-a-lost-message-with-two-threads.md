# A flush succeeded for a lost message with two threads

**How it showed.** Two threads each made a buffer-only send and flushed. The receiver died. One flush reported the loss, and the other reported success.

**Found by.** The audit of 99c9612.

**Cause.** The endpoint kept one error, and the first flush to wake took it away. It could also take the error of a send that was made after it began.

**Fix.** `FlushLedger` gives a loss to every flush under way that covers the send, and to each that begins before one of those has returned. A flush leaves the losses of later sends to the next.
That still gave success to a thread that was slow to call `flush`, if another had taken its loss by then. So each send notes its thread, whose next flush reports the loss in any case.

**Cost.** One loss may be reported by several flushes. A leave [doesn't repeat](../leaving/leave-repeats-an-old-loss.md) what a flush has reported. A thread that has lost a send and never flushes leaves one error behind, until the endpoint goes.

**Test.** `tests/rank/flush_ledger_test.cpp`, and `tests/cases/flush-succeeds-for-a-lost-message-with-two-threads`.
