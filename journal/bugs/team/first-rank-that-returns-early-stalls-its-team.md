# A first rank that returned early stalled its team

**How it showed.** Rank 0 of a team returns from main with an error. The seven others are sound and have spares, but sometimes stand still for 5 to 8 s, where a crash of the same rank costs a few tenths of a second. With a `patience` of 4 s they all give up with "no quorum of the team's 8 members can be reached".

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** Dropping the generation revoked it, and the leaving process at once led a ballot. Nobody is told of a clean leave, and its successor made the rank seem alive, so the others waited out the leader's lease of 6.5 s.

**Why the checks missed it.** The simulation's processes die, and never leave.

**Fix.** A process that is leaving neither leads nor promises, and sends `Revoke` to the first members. That alone left 6 of 54 jobs failing. A trace showed that the ballot begins between the two destructors. So a leader is also forgotten when it sends `Revoke`, or is suspected even for a moment. None of 152 jobs failed then.

**Cost.** Up to 32 messages for each process that leaves a running team.

**Test.** The case of this name.
