# Failed replacement of an agent stops a team

**How it showed.** Under `recover`, one real machine's agent dies while its file can't be run there, as when that machine's disk has gone or Orrery is being installed again. Its launcher stops the job on every machine, although the others are sound and have a spare. The confirmed checkpoint is lost.

**Found by.** The independent test of the launcher, by a model.

**Likely cause.** src/launch/machine.cpp: `replace_agent` calls `fail` under every policy. `failed-restart-stops-a-team-that-has-a-spare` is the same for a rank.

**Fix.** None has been tried. The finder's idea: Under `recover`, call `withdraw_from_team` there.

**Test.** The case of this name, which is marked as open.
