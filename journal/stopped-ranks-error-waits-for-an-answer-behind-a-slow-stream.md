# A stopped rank's error waits for an answer behind a slow stream

**Promise.** docs/contract.md 4: "A lasting silence causes errors by 5 s".

**How it shows.** Rank 0's writes fill a link of 1 Mbit/s towards rank 1. Rank 1 sends one small message back, and is stopped for 3.9 s. Its send ended after 18 s, with success, in 2 of 3 runs.

**Found by.** Reading the fix for [the errors of a stop on a slow stream](slow-stream-holds-back-the-errors-of-a-stop.md), of which this is what remains.

**Cause.** The message has arrived, so it can't be made void. Its acknowledgement waits behind the writes in the other machine's control stream.

**Fix.** None yet. To fail the send without that answer, the receiver would have to drop the message before it resumes with the sender. That needs a fence by sender, like the one that an eviction sets by receiver.

**Test.** `tests/cases/stopped-ranks-error-waits-for-an-answer-behind-a-slow-stream`, which is marked as open.
