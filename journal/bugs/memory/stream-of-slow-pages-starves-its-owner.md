# A stream of slow pages starved their owner

**How it showed.** A rank exposed memory whose pages each took 20 ms to come in, and a neighbour kept eight small writes in flight to it. Nothing that the owner posted started meanwhile. A send to a dead rank failed after 10.95 s, when the writes stopped.

**Found by.** A tester of the core. The simulation had only single holdups, took the waiting commands before it flushed, and would have counted any such wait as the known bug.

**Cause.** The end of a holdup sent the accesses that it had put off again, and the same round's flush began the next one. The rank was never found free.

**Fix.** Most commands [are taken in a holdup](slow-page-holds-back-its-ranks-errors.md) now. One that has to wait is a party in [the `Rota`](stream-of-slow-pages-starves-a-block.md), so the stream waits for it.
The simulation can make many copies in a row slow, and then keeps the order of a real round. Of such holdups, only the first excuses a call that waits in its ring.

**Cost.** That of the `Rota`.

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. No command waits any more.

**Test.** `tests/cases/stream-of-slow-pages-starves-its-owner`, and `SlowPages.TheOwnersCallsAreTaken` in `tests/core/transfer/slow_pages_test.cpp`.
