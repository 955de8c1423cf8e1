# One kill ended a team after its spares had left

**How it showed.** Three machines work, and the only spare destroys its Team. Over a second later, but before the next checkpoint, rank 0 is killed and restarted. The team finds "no quorum of the team's 4 members" and loses its checkpoint. So it goes for rank 2 if two spares of five members leave, or three of seven. If four of seven leave, the team outlives the kill.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** A spare was released if a bare quorum remained, and stayed a voter until the next checkpoint.

**Why the checks missed it.** No test had a fault between a leave and the next checkpoint.

**Fix.** That of [the same bug, found twice](spares-that-leave-early-cost-the-quorum.md).

**Cost.** See there.

**Test.** The case of this name.
