# A stopped rank's error waits for an answer behind a slow stream

**Promise.** docs/contract.md 4: "A lasting silence causes errors by 5 s".

**How it showed.** Rank 0's writes fill a link of 1 Mbit/s towards rank 1. Rank 1 sends one small message back, and is stopped for 3.9 s. Its send ended after 18 s, with success, in 2 of 3 runs.

**Found by.** Reading the fix for [the errors of a stop on a slow stream](slow-stream-holds-back-the-errors-of-a-stop.md), of which this is what remains.

**Cause.** The message has arrived, so it can't be made void. Its acknowledgement waits behind the writes in the other machine's control stream. A link with a round trip of over 4 ms gets a first window of up to 2 MB on trust, and all of that was written into the stream at once.

**Fix.** On such a link the stream runs no more than 64 KB ahead of what its connection has taken. Further operations wait in their lines, where answers pass them. Much slower links [are still late](stopped-ranks-error-is-late-on-a-very-slow-link.md).

**Cost.** A burst that a long link's connection doesn't take at once is read from the rank's memory later, and may be judged a backlog sooner, so that more of it is pulled. That was not timed.

**Test.** `tests/cases/stopped-ranks-error-waits-for-an-answer-behind-a-slow-stream`, which took 17.9 s before, and 3.9 s now.
