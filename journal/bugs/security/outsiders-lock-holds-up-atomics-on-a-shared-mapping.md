# An outsider's lock holds up atomics on a shared mapping

**How it showed.** A program without the job's secret, of any user, can take a lock that holds up the job's atomics on a `MAP_SHARED` mapping for as long as it likes.

**Found by.** The author of the fix that has caused it, a model.

**Cause.** Agents of different users keep each other off a shared word by a lock on the inode that all event counters of a host share.

**Fix.** None yet. It is the price of [the fix for lost updates](../memory/atomics-lose-updates-through-agents-that-share-no-lock.md), which stays, as a wrong answer is worse. Passing over a lock that has lasted for seconds would lose updates beside a paused agent of another user.

**Test.** The case of this name, which is expected to fail.
