# A survivor blames its agent for a leaver after a stop

**How it shows.** In the seed 9421656 of `--stops`, a rank outlived its agent and was then stopped for 4 s. It acknowledged the loss of the agent on waking. A send to a leaver still failed with `agent_lost`.

**Found by.** The simulation.

**Cause.** The agent ignores an acknowledgement that a later loss of the same peer has overtaken. Here both are the rank's own, and the first would also have ended its mourning for leavers.

**Fix.** An overtaken acknowledgement of the rank's own loss still ends that mourning. The library passes on only events of the present agent, and the first of those is the loss of the last one.

**Cost.** One more test for each acknowledgement. The time was not measured.

**Test.** The case of this name.
