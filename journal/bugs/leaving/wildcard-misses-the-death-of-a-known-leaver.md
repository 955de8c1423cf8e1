# A wildcard missed the death of a known leaver

**How it showed.** Rank 0's leave waits for rank 2, and a receive of rank 1 gives `peer_left`. Rank 0 is then killed. Rank 1 got no event, and its wildcard went on waiting.
By reading, a receive that was cancelled while the agent answered had the same effect without a `peer_left`.

**Found by.** The review of the changed documents, by a model.

**Cause.** With [the one verdict for each endpoint](slow-leavers-message-is-delivered-after-its-loss.md), an endpoint that had had `peer_left` counted that peer as a leaver for good. Reporting the loss would either deliver messages after it, or drop those that `peer_left` has promised.

**Fix.** Neither can happen once those messages are taken. The matcher tells its agent when nothing of such a leaver can be received any more, and from then on its loss is an ordinary one. A loss that came earlier is told then.
Messages whose bytes went with the leaver don't count. The matcher reports at once, and not only after the loss, as a successor could overtake that answer. The cancel of a waiting receive now waits for the agent's answer about the leaver.

**Cost.** A peer can be reported lost after it has given `peer_left`. Such a cancel takes a round trip to the agent. [The news still waits for an unreceived message](unreceived-message-hides-a-known-leavers-death.md).

**Test.** The case of this name, `LastSend.ADeathIsALossToAPeerThatHasTakenAllItsMessages` and `LastSendAndACancel`.
