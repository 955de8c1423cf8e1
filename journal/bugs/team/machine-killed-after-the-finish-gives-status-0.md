# Machine killed after the finish gives status 0

**How it showed.** Every rank has heard that the team has finished, and works on. One machine is then killed whole. Its rank's last work is never done, and the job exits with 0. If only that rank is killed, the job exits with 137.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/coordinator.cpp, Coordinator::status, excuses a killed machine if the team has finished, whichever came first. With a launcher on each machine, Machine::team_failure likewise ignores "machine N is gone".

**Fix.** None has been tried. The finder's idea: Have the hub note which machines have said `team_finished` for ranks of their own. The loss of such a machine before its `finished` is a failure.

**Test.** The case of this name, which is marked as open.
