# Spares that left during a slow restart ended a team

**How it showed.** Of three working ranks, one is killed, and takes 9 s to start again. All four spares destroy their Teams meanwhile, the one that was given its slot included. The restart comes well within the patience, but the team ends with "too few processes can reach each other", though the three do.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** No view without the leavers could be planned until the restarted rank was back. They stopped voting after 5 s, and took the quorum with them.

**Why the checks missed it.** In the earlier cases, the next view could always be chosen at once. The simulation's processes never leave.

**Fix.** Each request of a leader that has a slot makes a leaver wait on, for long enough to hear the next ballot. Waiting out the patience in any case was rejected: if every process leaves, the spares would keep each other waiting. A leader with a slot is known to stay.

**Cost.** While the others wait for a generation, a spare's `~Team` may take as long as the plan's `patience`. A leader without a slot, as when the lowest member is a spare, still keeps no leaver beyond the 5 s; that has not been tested.

**Test.** The case of this name.
