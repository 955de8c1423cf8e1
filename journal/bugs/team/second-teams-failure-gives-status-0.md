# A second team's failure gave the status 0

**How it showed.** Under `recover`, each rank's script runs two programs with teams, one after the other. The first finishes, and ends by `exit`. The second joins, never gets a generation, and gives up. Every rank exits with 1 and the second phase is never done, but the job exits with 0.

**Found by.** The independent test of the launcher, by a model.

**Cause.** A rank's note that it had given up replaced its earlier one that a team had finished, which made its failure none of the job's.

**Why the checks missed it.** No test ran two teams in a job.

**Fix.** A rank keeps the greatest fate that it has told of.

**Cost.** None.

**Test.** The case of this name.
