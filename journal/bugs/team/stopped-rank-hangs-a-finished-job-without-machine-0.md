# Stopped rank hangs a finished job without machine 0

**How it showed.** A team outlives the death of machine 0, and later a lasting stop of another machine's only rank. It finishes, but that rank is never ended, and every launcher waits for it for ever.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/machine_team.cpp: a launcher hears of the team's end only from its own ranks, or through the hub on machine 0.

**Fix.** None has been tried. The finder's idea: Let the agents carry `team_finished`. That also cures rejoined-machine-never-hears-that-the-team-finished.

**Test.** The case of this name, which is marked as open.
