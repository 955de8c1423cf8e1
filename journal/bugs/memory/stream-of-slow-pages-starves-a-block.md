# A stream of slow pages starved a block

**How it showed.** A rank on another machine kept eight small reads in flight to pages that each took 20 ms to come in. The owner sent 1 MB of resident memory to the reader's neighbour. That took 11.7 s, until the reads stopped.

**Found by.** A tester of the core.

**Cause.** A fetch was refused while its source was held up, and nothing was remembered. The puller asked again at its tick, while each answer to a read sent the other reads again at once. They won every gap between two holdups.

**Fix.** The `Rota` remembers whom a holdup has put off, and invites them when it ends. A party whose copy has begun a holdup is refused until those have had a turn, or for 20 ms and two round trips.
The rank's own calls, and the messages that land in its receives, are never refused. So if it is those that meet one slow page after another, [other transfers still wait](slow-page-delays-its-ranks-other-transfers.md).

**Cost.** A new kind of invitation, of 4 bytes for each waiting machine and holdup. While others wait, the slow stream pauses for their round trip after each page, and for up to a tick if one of them doesn't come.

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. The lines of a rank's peers take turns there, and blocks don't pass through it.

**Test.** `tests/cases/stream-of-slow-pages-starves-a-block`, and `tests/core/transfer/slow_pages_test.cpp`.
