# A stopped rank's error is late on a very slow link

**How it shows.** Rank 0's writes fill a very slow link towards rank 1, which sends one small message back and is stopped for 3.9 s. The send ended after 16.6 s at 96 kbit/s, about 10 s at 128 and 7.4 s at 160.
From 200 to 400 kbit/s it was late in 4 runs of 13, and at 1 Mbit/s in none of 12.

**Found by.** The developer, while fixing [the same at 1 Mbit/s](stopped-ranks-error-waits-for-an-answer-behind-a-slow-stream.md).

**Cause.** The acknowledgement waits behind the socket's buffer of some 50 KB, the 64 KB that the stream may hold, and one frame of up to 64 KB.

**What was tried.** Bounding the stream, which took the wait from 2 MB down to that. A smaller bound still leaves the socket and the frame, and TCP lets nothing pass those.
To fail the send without its answer, the receiver would have to drop a message that it has taken, before it resumes with the sender. That needs a fence by sender, which was not built.

**Test.** `tests/cases/stopped-ranks-error-is-late-on-a-very-slow-link`, which is marked as open.
