# A rejoined machine never heard that the team had finished

**How it showed.** A real machine dies some seconds before its job ends. The team finishes without it, and it comes back with --rejoin while the other launchers still wait for it. Nobody tells it that the team has finished. Its ranks wait out their whole patience, which holds up every launcher, and then report "no quorum". Its launcher says "the job has ended before any team has finished" and exits with 1, while the others exit with 0.

**Found by.** The independent test of teams, by a model.

**Cause.** A launcher heard of the finish only from its own ranks or from the hub, and one that has rejoined has no hub.

**Why the checks missed it.** The tests ended their teams with machine 0 alive, and with no rejoin near the end.

**Fix.** Heartbeats carry the team's fate too, and each agent tells its launcher.

**Cost.** Six bits of the heartbeat, and a new packet between an agent and its launcher.

**Test.** The case of this name.
