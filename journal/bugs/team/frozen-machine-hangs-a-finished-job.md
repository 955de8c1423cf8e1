# A frozen machine hung a finished job

**How it showed.** In a job on one host under `recover`, all processes of one machine are frozen and stay so. The team carries on with a spare and finishes, and every other process exits. `orrery run` then waits for ever, and says nothing.

**Found by.** The independent test of teams, by a model.

**Cause.** Only a machine's own process ended its stragglers, and the coordinator waited for that process.

**Why the checks missed it.** The tests froze a machine's agent and ranks, but not its launcher.

**Fix.** The coordinator [continues stopped processes](stopped-rank-hangs-a-job-that-gave-up.md) once the team has ended. A kill would also hit ranks that have heard of the finish, and are at their last work.

**Cost.** None. A machine that a control group's freezer holds is not woken by this.

**Test.** The case of this name.
