# The order to stop died with an agent

**How it showed.** Machine 0 had rejoined, so there was no hub. A rank used up its restarts during a harmless cut, and its agent was killed before the cut healed.
Its launcher said "stopping the job" and exited with 7, and the other machines ran on without end.

**Found by.** A tester of the fixes to the launcher.

**Cause.** A machine that was stopping replaced no agent, even while it waited for that agent to pass the order on. Nor would a successor have been given the order.

**Fix.** An agent that dies before it has passed the order on is replaced. Every successor is given the order again, whether it came from this launcher or from another machine.

**Cost.** Such a launcher ends later, within the 4 s that it already gave a living agent. That time, and not `--restarts-per-minute`, limits these replacements.

**Test.** The case. With `FREEZE=1`, the agent is paused in place of the cut.
