# All of a user's jobs under Slurm shared one secret

**How it showed.** Under default settings, a process that was left over from an old job could send into a new one.

**Found by.** The review of known issues, by a model.

**Cause.** The phrase in `~/.config/orrery/secret` was the job's secret itself.

**Why the checks missed it.** A test demanded that the endpoints of two such jobs can talk.

**Fix.** Each job derives its secret from that phrase and its name. Under Slurm the name is the job's number and its count of requeues, so that the steps of one job can still talk.

**Cost.** Separate jobs that are meant to talk need the same `ORRERY_SECRET`.

**Test.** `Placement.OnlyTheStepsOfOneSlurmJobShareASecret`.
