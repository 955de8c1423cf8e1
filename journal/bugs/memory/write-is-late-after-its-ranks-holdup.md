# A write was late after its rank's holdup

**How it showed.** In the seed 41580653 of `--holdups`, a rank's write to itself ended 0.19 s after its holdup.

**Found by.** The simulation, in a review of its checks.

**Cause.** The holdup had refused another machine's read, which was being fetched in the control stream. Such a read comes back for a lane. But [the `Rota`](stream-of-slow-pages-starves-a-block.md) had noted
a fetch in the stream, and kept the slow party waiting for that one, which never came. The wait ran its full length: two round trips, taken to be 61 ms each, 20 ms, and the rest of a tick.

**Fix.** A read that a holdup refuses in the stream is noted as a fetch for a lane. In that seed the write now ends 10 ms after the holdup, which is the reader's round trip.

**Cost.** If only the reader's machine lacks lanes, its read comes back in the stream, and the slow party waits in vain as it used to.

**Test.** `AfterASlowPage.NobodyWaitsForAReaderFromAfar`, which the case of this name runs. [The copy queue](../../the-copy-queue.md) has since replaced the `Rota`, and keeps no turn for anybody who is not there.
