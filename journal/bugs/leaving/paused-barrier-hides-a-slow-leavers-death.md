# A paused barrier hid a slow leaver's death

**How it showed.** A rank was paused for 0.8 s in a barrier, which succeeded. Its neighbour was then killed amid a slow leave. The rank got no event and its wildcard waited for ever, though no call had given `peer_left`.

**Found by.** The independent test of the core, by a model.

**Cause.** A collective that waits in a segment posts a probe for each absent member. That probe had the agent [take the member for a leaver](slow-leavers-message-is-delivered-after-its-loss.md). The collective then found the member's part in the segment, and ignored the error.

**Fix.** Such a probe asks the agent nothing, and fails with `no_message`. Only if the member's part is still missing does the collective post a receive, which asks and so gets `peer_left`.
[Telling of the death once the messages are taken](wildcard-misses-the-death-of-a-known-leaver.md) was not enough, as the rank may hold one that it doesn't know of.

**Cost.** A collective that fails for a slow leaver of its own machine takes one more poll to do so.

**Test.** The case of this name.
