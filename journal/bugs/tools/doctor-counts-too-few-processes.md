# The doctor counted too few processes

**How it showed.** For 4 machines of 8 ranks it asked for about 128 processes and threads, and passed `ulimit -u 140`. The job failed with "cannot start a thread", as it has 162.

**Found by.** A tester of the operator's tools.

**Cause.** The count left out the agent's porter for each rank, and the launcher's own threads. No job was tried near this limit.

**Fix.** Both are counted. If the limit is less than 1,000 above the count, the doctor tries a job, which also meets the user's other processes.

**Cost.** The doctor takes a second or so longer under such a limit.

**Test.** `tests/cases/doctor-counts-too-few-processes`.
