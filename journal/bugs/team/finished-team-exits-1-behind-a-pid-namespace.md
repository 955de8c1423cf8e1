# A finished team exited with 1 behind a PID namespace

**How it showed.** The ranks run behind a wrapper that gives each a PID namespace and its own /proc, as sandboxes and containers do. The team works and finishes, and every rank exits with 0. Under `recover` the launcher says "the job has ended before any team has finished" and exits with 1. Nothing says why.

**Found by.** The independent test of teams, by a model.

**Cause.** Ranks opened their launcher's pipe by a path in /proc, which was not there, and dropped their notes in silence.

**Why the checks missed it.** No test of a team had a wrapper.

**Fix.** Notes go to an abstract local socket, which a rank reaches wherever it reaches its agent's. It turns other users away. `Team::join` fails with the reason if it can't connect.

**Cost.** One descriptor at the launcher for each rank that has a team.

**Test.** The case of this name.
