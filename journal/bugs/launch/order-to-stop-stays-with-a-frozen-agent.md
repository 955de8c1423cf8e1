# The order to stop stayed with a frozen agent

**How it showed.** Machine 0 had rejoined, so there was no hub. Another machine's agent froze, and its rank used up its restarts. That launcher said "stopping the job" and exited with 7, and the other machines ran on without end.

**Found by.** A tester of the launcher.

**Cause.** Only a rank's keeper ends a frozen agent, and the ranks were gone. The launcher waited 4 s for the order to be passed on, and gave up.

**Fix.** An agent that holds an order speaks to its launcher at every tick. If it has been silent for a second when the 4 s are over, it is killed and [replaced](order-to-stop-dies-with-an-agent.md), and its successor gets 4 s of its own.

**Cost.** Such a launcher ends up to 4 s later.

**Test.** The case of this name.
