# A job could not start for its couriers' descriptors

**How it showed.** With a limit of 1,024 open files, 102 ranks on a machine never started, while 101 and 103 did. The doctor only warned.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** Couriers took up to half of the limit, though the other half might not cover the ranks and the agent's own needs.

**Fix.** They take only what those leave.

**Cost.** Near the limit, fewer ranks get couriers.

**Test.** `tests/cases/job-cannot-start-for-its-couriers-descriptors`.
