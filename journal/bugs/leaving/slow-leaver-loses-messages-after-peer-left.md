# A slow leaver that died lost its messages after `peer_left`

**How it showed.** A leave waited for the receive of a buffer-only block, and another peer was told `peer_left`. The leaver or its agent was then killed, and a confirmed message to that peer was gone.

**Found by.** The independent test of the core, by a model.

**Cause.** [The news of a last send](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md) gives `peer_left`, but leaves the member present. So its loss set its messages aside like any other's.

**Fix.** `Quarantines::quarantine` first makes orphans of such a member's messages, which no loss affects. To take the death for the end of the leave was rejected, as that would hide the loss of the block.

**Cost.** These messages could be received after their sender's loss had been reported, until [a further fix](slow-leavers-message-is-delivered-after-its-loss.md).

**Test.** The case of this name.
