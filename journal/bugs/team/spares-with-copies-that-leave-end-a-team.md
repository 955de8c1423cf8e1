# Spares that left with copies ended a team

**How it showed.** Two ranks work, and three spares leave together. One of them holds copies. The two end with `no_quorum`.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** A holder that left revoked the view, and took no part in choosing the next.

**Why the checks missed it.** No test let most members leave.

**Fix.** That of [the spares without copies](spares-that-leave-end-a-sound-team.md).

**Cost.** As there.

**Test.** The case of this name.
