# A stopped rank lost a slow leaver's messages

**How it showed.** A rank was told `peer_left` of a leaver whose leave was still waiting. The rank was then stopped for 5 s, and the leaver was killed. A confirmed message was gone.

**Found by.** The independent test of the core, by a model.

**Cause.** The rank's own stop set the messages aside like any peer's, and only a peer without a quarantine had its messages made orphans.

**Fix.** An endpoint that has had `peer_left` [takes that peer for a leaver](slow-leavers-message-is-delivered-after-its-loss.md) whatever is lost, itself included.

**Cost.** None beyond that fix's.

**Test.** The case of this name.
