# An idle link was lost in a queue after a cut

**How it showed.** A harmless cut began just behind a message and its acknowledgement, on a link with a round trip of 2 ms for which nothing waited. After the cut the round trip was longer, as behind a full queue. The two machines lost each other.

| After a cut of 1.7 or 1.9 s | Jobs that lost the peer | Without the redial |
|---|---|---|
| A round trip of 300, 450 or 600 ms | 0 of 12 | 0 of 12 |
| Of 750 or 900 ms | 17 of 20 | 0 of 20 |
| Of 100 or 150 ms, and four more cuts of 1.9 s with lulls of 0.55 s | 10 of 10 | 0 of 10 |

In the first and last rows, the first cut was of TCP alone.

**Found by.** A tester of [the redial of idle connections](../progress/transfer-waits-for-a-back-off-that-nobody-timed.md), which had brought this in.

**Cause.** That replaced an idle connection with undelivered bytes if the round trip was within 50 ms. A new connection is timed, and the link is given up unless it comes up within 4.4 s.
So an idle link came to share the false losses of busy ones, [on very long links](harmless-cut-loses-a-peer-on-a-very-long-link.md) and [in cuts in a row](harmless-cuts-in-a-row-lose-a-peer-on-a-long-link.md).
The limit did not prevent that. An echo of over 500 ms is left out of the round trip with queues, and a queue may fill after the limit has been read.

**What was tried.** Asking for an echo that had come within 150 ms cured the second row, in 20 jobs of 20. But where the queue filled 50 to 300 ms after the cut, 10 jobs of 30 still lost the peer, against none without the redial.

**Fix.** The redial is undone.

**Cost.** The late transfer that it had cured is open again.

**Test.** The case of this name.
