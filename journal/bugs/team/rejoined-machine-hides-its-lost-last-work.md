# A rejoined machine hid its lost last work

**How it showed.** A team has finished, and a real machine is killed amid its rank's last work, which is never done. It is started again with --rejoin. The other launchers exit with 1 and say why. That machine's own says nothing, and exits with 0.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** Each agent knew of [last work](real-machine-killed-after-the-finish-gives-status-0.md) only from that start's own heartbeats. The agent of the next start has had none, and its launcher has no hub.

**Why the checks missed it.** The tests of that check let no machine return.

**Fix.** An agent that hears from a later start of such a machine gives the job the status 1, which every heartbeat passes on. Passing on a mere silence too would fail the job for a cut between two machines. So a third machine that rejoins after such a loss still can't learn of it, while the lost one stays away.

**Cost.** None.

**Test.** The case of this name.
