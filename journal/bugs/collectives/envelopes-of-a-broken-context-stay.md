# A few envelopes of a broken context stayed for good

**How it showed.** A member sent its part of a collective, and was then cut off. The other member heard of the loss, and never began that collective. After the heal, that part waited in its agent for as long as it ran, and took room below the cap on envelopes.

**Found by.** The audit of 99c9612, which left no case. This is the one way to it that reading has found.

**Cause.** A context is closed by a member's own failed collective, by dropping a broken group that has had one, or by a farewell. The only farewell had been lost in the cut, and the part was put back into matching when its sender resumed.

**Fix.** When a peer's return is acknowledged, the agent closes the contexts in which that peer has parts from before its loss. The peer's own group is broken by that loss. Dropping a group can't do it, as a group that has had no collective must leave its context fit for another.

Parts that wait at their sender, behind other messages that the cap holds back, are refused when their turn comes. They last only as long as those do.

**Cost.** A member that makes its group only after the heal no longer succeeds in a broadcast that was sent before the cut. It fails with `group_broken`, as its next collective would have.

**Test.** `Losses.APeerThatResumesLeavesNoPartOfAnOldCollectiveBehind`.
