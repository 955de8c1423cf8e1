# A team never starts if most members leave before a slow rank joins

**How it showed.** Three ranks are to work, and one takes 7 s to start. Four spares destroy their Teams right after the join. The team never starts, though the three reach each other well within the patience.

**Found by.** The independent test of the last fixes to leaving, by a model.

**Cause.** Member::answer in src/team/protocol/member.cpp prolongs a leaver's wait only for a leader with a slot, and nobody has one before the first view.

**Fix.** Before the first view, a leaver stays for any leader that it doesn't know to be leaving. So destroying such a spare's Team can take as long as the patience.

**Cost.** That wait in `~Team`, for up to the plan's `patience`.

**Test.** The case of this name, which fails without the fix.
