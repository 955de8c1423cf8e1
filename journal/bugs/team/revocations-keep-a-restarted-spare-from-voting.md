# Revocations kept a restarted spare from voting

**How it showed.** A team of two machines and a spare goes back to its checkpoint ten times, with progress between and no loss. Later the spare is killed, and is restarted at once. It is not admitted for the next 1,024 checkpoints, and its dead predecessor stays a voter. So when one rank is killed 100 checkpoints later, the team stops with `no_quorum`, and all its work is lost.

**Found by.** The independent test of teams, by a model.

**Cause.** `repair_after` is there so that a repair which changes nothing is tried less and less often. It doubled for every unchanged view, whatever had revoked that, and it held up all repairs alike.

**Why the checks missed it.** The simulation's checker allowed a team `repair_after` checkpoints, so it excused whatever the planner chose.

**Fix.** It doubles only after a repair. A spare that stays lost for a second, and a process that has newly come back, ask for an urgent repair, which comes at the next checkpoint. One urgent try was too few: in seed 8016 of `simulate_team --most-machines 8`, it came before all members knew of the healed cut. There are three. The checker now allows three checkpoints, whatever the view says.

**Cost.** A spare behind a path that flaps may cause more revocations, each just after a checkpoint. That was not measured.

**Test.** The case of this name, `Planner.HoldsUpRepairsOnlyAfterARepairThatChangedNothing` and `TeamSimulation.Recurring`.
