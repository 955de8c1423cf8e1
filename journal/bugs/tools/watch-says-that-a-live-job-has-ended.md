# A watch said that a live job had ended

**How it showed.** The host of `orrery status --watch --agent` was cut off for 5 s. It printed "the job has ended" and exited with 0, while the job ran on.

**Found by.** A tester of the operator's tools.

**Cause.** One look with no answer was taken for the job's end.

**Fix.** The job has ended only if every machine's host refuses a connection to its agent.

**Cost.** A watch goes on, showing no answers, if a host has been switched off or drops what it would refuse.

**Test.** `tests/cases/watch-says-that-a-live-job-has-ended`.
