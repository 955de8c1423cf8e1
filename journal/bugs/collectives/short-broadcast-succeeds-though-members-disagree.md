# A short broadcast succeeds at some members though they disagree

**How it showed.** If members disagree on the root or the length of a broadcast of up to 64 KB, some of them succeed, with the bytes of the root that they named. They learn of the mistake only in a later collective.

**Found by.** A review of the documented limits, by a model.

**Cause.** Nobody waits for the members to which it sends a short broadcast.

**Fix.** None. One was built: a short broadcast began with the barrier that checks a long one. The case then held. But a program deadlocked whose root sent a message after its broadcast, which another member received before its own. The documents allow that, so it was undone.

No other fix can do better. In that program the root must finish before the other member has named a root or a length, so its outcome can't depend on them.

**Test.** The case of this name, which is expected to fail.
