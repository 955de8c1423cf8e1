# Stopped rank hangs a job that gave up

**How it showed.** Under `recover`, one rank is stopped for good, and the team has no spare and may not shrink. The others give up after their patience and exit with 1. Nothing ends the stopped rank, so the job never exits, and keeps its machines. Had the team finished, that rank would have been ended after 5 s.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/machine_team.cpp, read_team_notes: `gave_up` is only printed. The timer for stragglers is started by `finished` alone.

**Fix.** None has been tried. The finder's idea: End the job once every rank that is not over has been reported as stopped, and some rank has given up.

**Test.** The case of this name, which is marked as open.
