# Spares that lead and leave end a slow start

**How it showed.** Three ranks are to work. Two take 3 s to start, and the third 7 s. Four spares destroy their Teams right after the join. They go after 5 s, though two working ranks have been waiting with them for 2 s, and the team never starts.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** The fix in 79451d34 (Member::answer in src/team/protocol/member.cpp) prolongs a leaver's wait only for a leader that stays. Here a leaver stands first, and the working ranks follow it instead of asking for votes themselves.

**Fix.** None yet. By reading, barring leavers from the first ballot would mend this case and break the one in which the leavers have the lowest ranks, as the others then stand too late. The leader's requests would have to say that a member which stays is waiting.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
