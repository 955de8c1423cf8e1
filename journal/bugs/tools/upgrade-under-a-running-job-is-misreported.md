# An upgrade under a running job was misreported

**How it showed.** This version was installed over a prefix from which a job of 99c9612 ran. `orrery status` said that there was no job. When an agent died, its successor said that the job's table had the wrong length.

**Found by.** A tester of the operator's tools.

**Cause.** The plan that an agent is started with had no version.

**Fix.** It has one, and the agent and `orrery status` check it first and say so. The old job still ends when one of its agents has to be replaced, so install a new version in a new prefix.

**Cost.** One byte of the plan.

**Test.** `tests/cases/upgrade-under-a-running-job-is-misreported`.
