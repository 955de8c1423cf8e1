# Spares that left early cost a team its quorum

**How it showed.** Three ranks work. Their spare leaves cleanly, and rank 0 is killed before the next checkpoint. The team ends with no quorum, and loses its confirmed checkpoint. And if four spares leave straight after joining, the team never starts, with no fault at all. 1eade504 does the same.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** [A spare was released](spares-that-leave-end-a-sound-team.md) if a bare quorum remained, though it stayed a voter until the next checkpoint. Before the first view, a leaver didn't wait at all.

**Why the checks missed it.** The earlier cases have a checkpoint between the leave and the fault, or no fault, and their spares leave after the first view. The simulation's processes still never leave.

**Fix.** A spare is released only if those who stay are a quorum without any one of their machines. Otherwise the view is revoked at once, while the spare still votes. A process that leaves before the first view votes for that view too. That alone would make a job whose processes all join and leave wait for 5 s, so they are released once too few stay for `fewest_slots`.

In the first attempt, a team whose rank 0 left at the start had a needless revocation at its first checkpoint. That rank had led the ballot, found itself outside the view, and asked for a repair. A leaver no longer does.

**Cost.** More leaves repeat the steps since the last checkpoint: on one or two machines, that of any spare. Before the first generation, `~Team` takes up to 5 s if the others don't answer. Not measured otherwise. A leaver whose 5 s run out still goes, and stays a voter.

**Test.** The case of this name.
