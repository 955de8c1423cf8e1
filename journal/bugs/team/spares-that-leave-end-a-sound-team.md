# Spares that left ended a sound team

**How it showed.** Three ranks work, and four spares destroy their Teams at about the same time, as when a job gives back spares that it hasn't needed. Nothing has failed, but the three revoke their sound generation, find no quorum of seven, and lose all their work. On 1eade504 they finish.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** [Taking a leaver off the list of voters](spare-that-has-left-stays-a-voter.md) needs a quorum of the old members, and a leaver answered no more.

**Why the checks missed it.** Only one test let a spare leave, and the simulation's processes never do.

**Fix.** A spare that leaves goes on voting until the first participant releases it, or a view without it is chosen. That participant releases it only if a quorum remains, and otherwise revokes the view at once. Merely skipping the repair was rejected, as the next fault would then end the team.

**Cost.** A new message, and a byte in a promise. A spare's `~Team` takes a round trip, and up to 5 s if the others don't answer. The early revocation repeats the steps since the last checkpoint. Ranks with slots still go at once, so most of a team's working ranks can't leave together.

**Test.** The case of this name.
