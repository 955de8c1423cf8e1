# The agent's threads took the room of its ranks

**How it showed.** `doctor-passes-a-job-near-its-limits` failed once: under `ulimit -v 60000` the doctor's trial ran, and the job was then refused. Under 56 MB it ran in three of six tries, and under 58 to 68 MB in none.

**Found by.** The developer, in a run of all cases.

**Cause.** The agent starts a porter for each rank if it can, each with a stack of 8 MB. What was left for the next rank's channel was a matter of chance.

**Fix.** With less than 4 GB of address space, the agent's threads have stacks of 512 KB. That job now runs from 30 MB up.

**Cost.** None measured.

**Test.** The case of this name.
