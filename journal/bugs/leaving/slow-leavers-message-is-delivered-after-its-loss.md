# A slow leaver's message was delivered after its loss

**How it showed.** A rank was killed while its leave waited for a receive. Its peers were told of the loss, and could still receive its messages.

**Found by.** A model that held [an earlier fix](slow-leaver-loses-messages-after-peer-left.md) against the contract.

**Cause.** That fix kept such messages at every peer, and reported the loss too. The contract knows a leaver, whose messages stay and who is never lost, and a dead rank, whose messages end with the news. It has nothing in between.

**Fix.** Each endpoint gets one of the two verdicts. The news of a last send no longer gives `peer_left` by itself: the matcher first tells its agent that a receive waits in vain.
The agent then notes that this endpoint knows the peer as a leaver, and answers. If that peer is lost later, its messages become orphans, and there is no event until a successor comes. For every other endpoint it is an ordinary loss.
The agent decides both, so an error and a loss can't cross. If the leaver's agent is replaced, the new one tells of the same process's death under another incarnation. That is no loss either, which the first version missed.

| Other options | Why not |
|---|---|
| Take the loss for the end of the leave, on every machine that has heard of the last send | A wildcard of a rank that knows of no leave would miss a death, against promise 4. |
| Set the messages aside after all | `peer_left` has promised that they stay. |
| Have the library swallow the event | The agent's quarantine, and so the next event, would follow from something that the application never saw. |

**Cost.** The first `peer_left` of a slow leaver takes a round trip to the agent. The `standing` and `watch` records each have a new field. A wildcard of a rank that has had that error didn't fail for that peer any more, until [a further fix](wildcard-misses-the-death-of-a-known-leaver.md).

**Test.** The case of this name, and `LastSend.ADeathIsALossToAPeerThatHasNotHadPeerLeft`. The simulation's checks count a leave only from its farewell, so they can't judge the other verdict.
