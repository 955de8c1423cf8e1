# A failed restart stopped a team that had a spare

**How it showed.** Under `recover`, a rank is killed while its program can't be started, as when the file is being rebuilt or that machine's disk has gone. A spare is there to take its place. But the launcher stops the whole job with the status 126, on every machine, and all checkpoints go with it.

**Found by.** The independent test of teams, by a model.

**Cause.** `Machine::start_rank` stopped the job under every policy if it could not start a process.

**Why the checks missed it.** No test let a start fail under `recover`.

**Fix.** Under `recover`, a restart that fails is one more death of the rank, and a rank that can't be started at all is done without.

**Cost.** A job under `recover` whose program is missing on one machine now waits for its team's verdict, instead of stopping at once.

**Test.** The case of this name.
