# A very slow link loses its lease

**How it showed.** With [slow links mended](slow-link-is-given-up.md), six messages of 250 KB arrive at 256 kbit/s. At 128 kbit/s one run of two failed with `peer_unreachable`, and at 64 and 32 kbit/s all did, mostly after about 4 s.

**Found by.** The developer, while fixing `slow-link-is-given-up`.

**Cause.** Traces of the packets showed three.

1. While TCP repaired a gap, the segments behind it counted as no progress. After 1 s the connection was replaced, and the new one did not come up in time. **This is fixed:** both ends now count them.
2. Behind a queue of 2 s, a connection can still look stuck for a second, and a new one needs more round trips than the 4.4 s have room for.
3. The lease ends. At 32 kbit/s, TCP's first ten segments alone take over 3 s. Once the lease is old, challenges and echoes go ten times a second, which is 35 kbit/s, so the queue stays full and drops them.

**What was tried.** The figures are the runs that arrived. Each moved 15 s or 31 s worth of bytes, over a link that was slowed after the job had started.

| | Queue of 200 ms: 32 kbit/s | 64 | 128 | 256 | Queue of 2 s: 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|
| Before, of 6 | 0 | 0 | 6 | 6 | 0 | 3 | 5 | 4 |
| **Counting segments behind a gap,** of 6 | 0 | 6 | 6 | 6 | 0 | 3 | 5 | 4 |
| Pacing TCP at half its rate while an echo is overdue, of 3 | 0 | 0 | 3 | 3 | 0 | 0 | 0 | 3 |
| That, with a third of the heartbeats, of 3 | 0 | 0 | 3 | 3 | 0 | 1 | 0 | 2 |
| BBR instead of cubic, of 3 | 0 | 0 | 3 | 3 | 0 | 0 | 0 | 3 |

The last three were tried without the fix, and were dropped.

**Why it is open.** What reacts to the delay comes after the first flight has filled the queue. A smaller first flight would cost a round trip on every link, and a link can slow down in mid-transfer too.
TCP's bytes can't stand in for an echo, since a kernel sends and acknowledges them for a stopped agent too.

[Knocks](../../knocks.md) keep a stalled stream, but renew no lease, and the case still fails with them.

**Cost.** None measured.

**Test.** The case, which is expected to fail, and `Socket.ASegmentThatArrivesBehindAGapIsProgressAtBothEnds`.
