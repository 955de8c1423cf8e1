# A rank that was killed in its leave spoke after its death

**How it showed.** A rank sent a message, and was killed while a short cut held up its leave. A peer made a group of the successor's address, and was told `peer_died`.
After the cut the dead rank was `resumed`, or its successor came with `peer_left`, and its message was delivered. That was so in five runs of five.

**Found by.** A tester of [the fix that caused it](../membership/predecessor-acts-after-its-successors-address.md).

**Cause.** An address calls a leave that was not finished a death, but the stream calls it a leave.

**Fix.** An address tells of the last leave that was begun in its slot, and whether it is unfinished. If such a leave is news here, nobody is lost, and the stream tells of it.

A first attempt let the death stand, and dropped the messages at that endpoint. A machine that has heard a leave must keep them, so that failed 3 of 3,900 seeds with `--leavers` (71003326, 71008137 and 71009152).

**Cost.** One more bit of an address has a meaning.

**What remained.** Writes and atomics that such a leaver had under way [could land after its successor's address](killed-leavers-store-lands-after-its-successors-address.md).

**Test.** The case of this name.
