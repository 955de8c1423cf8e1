# A job of one rank was refused under MPICH's launcher

**How it showed.** A launcher that speaks PMI started two tasks, and each ran `mpirun -n 1 PROGRAM` as a job of its own. `Job::join` failed.

**Found by.** A tester of the latest fixes.

**Cause.** [The check for PMI](ranks-run-alone-under-mpiexec-in-a-step.md) took that launcher for the inner one whenever PMIx told of one rank.

**Fix.** It is the outer one if the socket that `PMI_FD` names is gone, since mpirun closes what it inherits.

**Cost.** A wrapper that closes that socket too hides an inner MPICH launcher in a step of one task with PMIx.

**Test.** `tests/cases/job-of-one-rank-is-refused-under-mpiexec`.
