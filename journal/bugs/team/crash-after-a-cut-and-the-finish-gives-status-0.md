# A crash after a long cut and the finish gave the status 0

**How it showed.** A real machine is cut off for 17 s, comes back, and works in the team again. Much later the team finishes, and that machine is killed amid its rank's last work, which is never done. The other launchers say nothing, and exit with 0.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** The first [fix for lost last work](real-machine-killed-after-the-finish-gives-status-0.md) believed the hub over the agents also when it was `undecided`. It had lost its link to that machine in the cut, and never heard of the last work.

**Why the checks missed it.** The tests of the new check killed machines, and cut none off.

**Fix.** The hub overrules the agents only if it has seen every machine end well.

**Cost.** A lasting cut between just two machines, amid their last work, gives the status 1 at those two if the hub has lost any other machine.

**Test.** The case of this name.
