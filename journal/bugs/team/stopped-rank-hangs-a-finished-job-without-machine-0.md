# A stopped rank hung a finished job that had lost machine 0

**How it showed.** A team outlives the death of machine 0, and later a lasting stop of another machine's only rank. It finishes, but that rank is never ended, and every launcher waits for it for ever.

**Found by.** The independent test of teams, by a model.

**Cause.** The launcher of the stopped rank could hear of the finish only from that rank, or from the hub, which had died with machine 0.

**Why the checks missed it.** The tests ended their teams with machine 0 alive, and with no rejoin near the end.

**Fix.** [Heartbeats carry the team's fate](rejoined-machine-never-hears-that-the-team-finished.md).

**Cost.** None beyond that.

**Test.** The case of this name.
