# Spares that led and left ended a slow start

**How it showed.** Three ranks are to work. Two take 3 s to start, and the third 7 s. Four spares destroy their Teams right after the join. They go after 5 s, though two working ranks have been waiting with them for 2 s, and the team never starts.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** The fix in 79451d34 (Member::answer in src/team/protocol/member.cpp) prolongs a leaver's wait only for a leader that stays. Here a leaver stands first, and the working ranks follow it instead of asking for votes themselves.

**Fix.** Before the first view, a leader that is leaving asks a member to take over, once its prepare has waited 250 ms and that member has promised as one that stays. That member stands at once, and the leavers wait for it as they did for any leader that stays. The request is a `Leaving` and a `Revoke`, so no message is new.

Barring leavers from the first ballot was argued and not built. It would fail [where the leavers have the lowest ranks](lowest-ranks-that-leave-end-a-slow-start.md), as the others then stand too late. A flag in the leader's requests would reach the other leavers only with its next ballot, when they have gone.

**Cost.** One more ballot in such a start. As documented, leavers still go if no working rank has come within 5 s.

**Test.** The case of this name.
