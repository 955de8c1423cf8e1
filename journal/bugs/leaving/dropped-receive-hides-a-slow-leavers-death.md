# A dropped receive hides a slow leaver's death

**How it showed.** A rank posted a receive that named a slow leaver, found it unfinished, and dropped it. The leaver was killed, with a confirmed message unreceived. The rank, which had never seen `peer_left`, got no event, and its wildcard was still waiting after 10 s.

**Found by.** The independent test of the core, by a model.

**Cause.** The receive has the agent [take the peer for a leaver](slow-leavers-message-is-delivered-after-its-loss.md), whose loss [waits for its messages](unreceived-message-hides-a-known-leavers-death.md). A cancel [waits for that answer](wildcard-misses-the-death-of-a-known-leaver.md), so that the application gets it. A drop has nobody to give it to.

**Fix.** None yet. These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| Hold the drop like a cancel | The error would still reach nobody. |
| Send `drained` at the drop, which makes the loss an ordinary one | The next receive would give `peer_left` at once, and a death would then [lose the messages that this has promised](slow-leaver-loses-messages-after-peer-left.md). |
| Take the question back if its receive is dropped before the answer | The answer may as well come just before the drop, so it would only narrow the gap. |

**Left to try.** The matcher counts the `peer_left` errors that it has given for each slow leaver, and the session tells it of each that is dropped unread. At zero it takes the question back, and asks again for the next receive.
The count must survive a replaced agent and a restarted peer, and every way of reading an outcome must mark it as read. A mistake there would lose a confirmed message, which is worse than this hang.

**Test.** The case of this name, which is expected to fail.
