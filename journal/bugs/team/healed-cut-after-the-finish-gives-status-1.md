# A healed cut after the finish gave the status 1

**How it showed.** A team has finished, and its ranks do last work of their own. One real machine is cut off for 17 s, and the cut heals. Later every rank ends with 0. Two launchers say that the machine "was lost after the team had finished" and exit with 1, and that machine's own exits with 0. The code before the check for lost last work gives 0 at all three.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** The first [fix for lost last work](machine-killed-after-the-finish-gives-status-0.md) let the hub fail the job when such a machine's link ended. A cut of 15 s ends a real machine's link for good, though the machine stays in the job.

**Why the checks missed it.** The tests of the new check killed machines, and cut none off.

**Fix.** The hub only tells the launchers of it. They fail the job if their agents then end it without that machine. Leaving it to the agents alone would miss the loss wherever an agent has had no heartbeat from that machine.

**Cost.** A new kind of message between launchers.

**Test.** The case of this name.
