# A probe hid a slow leaver's death

**How it showed.** One probe of a slow leaver gave `no_message`, and the leaver was then killed. The rank got no event, and its wildcard waited for ever. No release had this bug.

**Found by.** The independent test of recent fixes, by a model.

**Cause.** The probe had the agent [take the peer for a leaver](slow-leavers-message-is-delivered-after-its-loss.md), but ended before the answer, so the application never had `peer_left`. A receive that was cancelled at once could do the same, and so could one whose message waited behind a slow copy or in a pair ring.

**Fix.** A receive or probe that asks is deferred until the answer has come, and so is its cancel. None asks while a stall keeps a message from it, and the news of a last send empties the pair's ring first.

**What remained.** A receive that was already waiting asks when the news comes. If it was cancelled within that round trip to the agent, it gave `cancelled`, until [a further fix](wildcard-misses-the-death-of-a-known-leaver.md).

**Cost.** The endpoint's later receives wait for that one round trip.

**Test.** The case of this name, and `LastSend.NoCancelPassesTheNewsThatItsReceiveHasAskedFor`.
