# A spare that had left stayed a voter

**How it showed.** A spare destroys its running Team and exits. It stays a voter, however many checkpoints follow. Then one of the three working ranks is killed, and the other two end with "no quorum of the team's 4 members". Had the spare died instead of leaving, the team would have recovered.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** Nobody is told of a clean leave, and no participant sends anything to a spare that has stopped saying hello.

**Why the checks missed it.** The simulation's processes die, and never leave. No test let a spare leave early.

**Fix.** A process that leaves a running team sends `Leaving` to some participants. They ask for an urgent repair of any view that still names it. Suspecting it instead could come after the news of its successor, and would then never be taken back.

**Cost.** A new message, and one revocation after the next checkpoint.

**Test.** The case of this name.
