# Spares that left at once kept a team from starting

**How it showed.** Three ranks are to work, and four spares destroy their Teams right after the join. The three find "no quorum of the team's 7 members", and never start.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** A process that left before the first view did not vote for it.

**Why the checks missed it.** In every test, spares left after the first view.

**Fix.** That of [the same bug, found twice](spares-that-leave-early-cost-the-quorum.md).

**Cost.** See there.

**Test.** The case of this name.
