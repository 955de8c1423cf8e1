# Twelve single deaths ended a team

**How it showed.** Twelve different ranks die once each, 0.4 s apart, with no checkpoint between. The team ends with `no_progress`, and its confirmed checkpoint is gone.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** The limit on crashes had one count for all slots.

**Why the checks missed it.** The simulation struck at most nine times in a run.

**Fix.** That of [the bad machine](one-bad-machine-ends-a-team-that-has-a-spare.md).

**Cost.** As there.

**Test.** The case of this name, with kills and with aborts, and `TeamSimulation.Kills`.
