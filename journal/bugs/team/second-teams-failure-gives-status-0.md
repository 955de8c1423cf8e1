# Second teams failure gives status 0

**How it showed.** Under `recover`, each rank's script runs two programs with teams, one after the other. The first finishes, and ends by `exit`. The second joins, never gets a generation, and gives up. Every rank exits with 1 and the second phase is never done, but the job exits with 0.

**Found by.** The independent test of the launcher, by a model.

**Likely cause.** src/launch/machine_team.cpp: the note `gave_up` overwrites `finished` in `team_ending`, which makes the rank expendable again, while `team_has_finished_` stays. The second team has no quorum because all its processes count as restarted.

**Fix.** None has been tried. The finder's idea: Never take back a rank's `finished`.

**Test.** The case of this name, which is marked as open.
