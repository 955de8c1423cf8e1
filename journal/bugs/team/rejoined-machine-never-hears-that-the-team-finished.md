# Rejoined machine never hears that the team finished

**How it showed.** A real machine dies some seconds before its job ends. The team finishes without it, and it comes back with --rejoin while the other launchers still wait for it. Nobody tells it that the team has finished. Its ranks wait out their whole patience, which holds up every launcher, and then report "no quorum". Its launcher says "the job has ended before any team has finished" and exits with 1, while the others exit with 0.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/machine_team.cpp: a launcher hears of the end only from its own ranks or through the hub. One that has rejoined has no hub, and after the loss of machine 0 none has. There, a machine whose ranks are all dead gives the wrong status too, and one whose ranks are stopped hangs the job.

**Fix.** None has been tried. The finder's idea: Let the agents carry `team_finished`, as they do the order to stop.

**Test.** The case of this name, which is marked as open.
