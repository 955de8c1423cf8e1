# Healed outages leave a checkpoint with one copy

**How it showed.** A whole job is frozen a few times for 5 s, with no checkpoint between. Afterwards all machines are sound and connected, but each distrusts every other, so the team shrinks to one machine. It confirms new checkpoints with one copy instead of three, and the idle machines drop theirs. When one process is then killed, the confirmed checkpoint is lost, though the others have the quorum. It stays so exposed until a checkpoint after the hold. A switch that fails again and again does the same. That took five outages, as a machine was late for each generation between them.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/planner.cpp, plan_successor, falls back on distrusted paths only if there is no view at all without them. A view that is short of copies counts as good enough, and plan_around compares its candidates by their slots alone.

**Fix.** None has been tried. The finder's idea: Try the distrusted paths also if the best view without them has fewer copies than the plan. And let idle members keep their shards until a checkpoint has been confirmed with all its copies.

**Test.** The case of this name, which is marked as open.
