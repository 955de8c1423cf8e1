# Every join hung under srun when one node could not join

**How it showed.** The first rank of one node could not listen, and its join failed. Every other rank's `Job::join` hung until the step was cancelled.

**Found by.** The audit of 99c9612.

**Cause.** The failing rank returned before the PMIx fence, which waits for all. A bad setting or a failed arena skipped it too.

**Fix.** A rank that can't join enters the fence all the same. A machine's first rank publishes its reason, and every join fails with that. Any other rank is
reported to its peers as dead.

**Cost.** A join that fails under PMIx returns only once the other ranks have come to theirs, and can't be tried again. A process that ends without ever calling
`Job::join` is still left to mpirun or Slurm: `srun --kill-on-bad-exit` ends such a step.

**Test.** `Joins/SlurmMishap.*` in `tests/bootstrap/pmix_client_test.cpp`, and `tests/cases/join-hangs-under-srun-when-one-node-cannot-join`.
