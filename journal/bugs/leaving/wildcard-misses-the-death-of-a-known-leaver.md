# A wildcard misses the death of a known leaver

**How it showed.** Rank 0's leave waits for rank 2, and a receive of rank 1 gives `peer_left`. Rank 0 is then killed. Rank 1 gets no event, and its wildcard goes on waiting.

**Found by.** The review of the changed documents, by a model.

**Cause.** An endpoint that has had `peer_left` counts that peer as a leaver for good.

**Fix.** None. It came with [the one verdict for each endpoint](slow-leavers-message-is-delivered-after-its-loss.md), which stays: reporting the loss either delivers messages after it, or drops those that `peer_left` has promised. The wildcard waits just as it would had the leave ended. By reading, a receive that is cancelled while the agent answers has the same effect without a `peer_left`.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
