# A list reported a dead peer late

**How it showed.** A write_many or read_many that names a dead peer reports that only when its transfers with live peers are done, however long those take. Here the peer is known to be dead before the post, the link has 1 Gbit/s, and the error takes about 10 s. With 3,000 writes of 1 MB it took 25 s.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** A list met a peer only at that item's turn. After a failure it waited for every write that it had posted, which the agent can't stop.

**Why the checks missed it.** The tests of faults used short lists, on links that move them in milliseconds.

**Fix.** The items are sorted by peer, and each peer with items left has an access in flight. At most about 16 MB of writes are in flight, and a long one goes in pieces, after an empty access that checks its bounds.
Looking the peers up in the log of losses was rejected: in a large job, a cut shows only once an operation needs that path.

**Cost.** A sort for a list with several peers, and a round trip for each write of over 4 MB, or less among many peers. Writes move at most 16 MB for each round trip. Not measured. Below about 100 Mbit/s, those 16 MB can still make an error late.

**Test.** The case of this name, and `Strided.LongListedWriteLandsWholeOrNotAtAll`.
