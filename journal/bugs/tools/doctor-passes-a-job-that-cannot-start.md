# The doctor passed a job that could not start

**How it showed.** With a hard limit of 256 open files, `orrery doctor --ranks-per-machine 128` gave only a warning. That job can never start.

**Found by.** A tester of the operator's tools.

**Cause.** Any shortfall of descriptors was a warning.

**Fix.** It is a failure below what an agent needs for its ranks and for one connection to each machine.

**Cost.** None.

**Test.** `tests/cases/doctor-passes-a-job-that-cannot-start`.
