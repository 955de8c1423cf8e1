# List reports a dead peer late

**How it showed.** A write_many or read_many that names a dead peer reports that only when its transfers with live peers are done, however long those take. Here the peer is known to be dead before the post, the link has 1 Gbit/s, and the error takes about 10 s. With 3,000 writes of 1 MB it took 25 s.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/layout/access_list.cpp, AccessList::advance, in two ways. After a failure it cancels its children and waits for them all, but a write that has been posted is sent in full all the same. And it learns nothing about an item's peer until that item's turn in the window of 4,096.

**Fix.** None has been tried. The finder's idea: Let an abandoned write stop as an abandoned read does, or bound the bytes that a list has in flight. Keep the set of a list's peers, and look for a lost one among them at the start and at each disturbance.

**Test.** The case of this name, which is marked as open.
