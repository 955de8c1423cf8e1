# Frozen machine hangs a finished job

**How it showed.** In a job on one host under `recover`, all processes of one machine are frozen and stay so. The team carries on with a spare and finishes, and every other process exits. `orrery run` then waits for ever, and says nothing.

**Found by.** The independent test of teams, by a model.

**Likely cause.** Only a machine's own process ends its stragglers (src/launch/machine_team.cpp, on_team_finished). Coordinator::run waits for every `orrery-machine`, and wakes or kills one only in on_stop.

**Fix.** None has been tried. The finder's idea: Once the hub has heard `team_finished`, let the coordinator continue or kill a machine that is stopped, as on_stop does.

**Test.** The case of this name, which is marked as open.
