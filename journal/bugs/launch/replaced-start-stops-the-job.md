# A start that had been replaced stopped the job, or gave it its status

**How it showed.** Machine 1 was paused for 5 s, brought back elsewhere with `--rejoin`, and then woke. Its old ranks failed, as the job ignores them.
Under `restart` they used up their restarts, which stopped every machine. Under `continue` the first launchers exited with the old rank's status, and the
one that had rejoined with 0.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** The old launcher still had its link, and the hub knew nothing of rejoins.

**Fix.** An agent tells its launcher of each machine that has rejoined, and the launcher tells the hub. The hub ends the old start's link. The news comes from
the survivors, so it is there before a paused start wakes. Under `stop` nothing changes.

**Cost.** One more message between launchers, and one more packet from an agent to its owner. An order to stop no longer reaches a start that has been replaced.
A failure that reached the hub before the news still counts.

**Test.** `RealMachines.AStartThatHasBeenReplacedNeitherStopsTheJobNorGivesItsStatus`.
