# The doctor missed a soft limit on processes

**How it showed.** Under a low soft `ulimit -u` it said "ok", and the job failed with "cannot start a thread". Root, whom that limit doesn't bind, was told that a job would fail.

**Found by.** A tester of the operator's tools.

**Cause.** It read the hard limit, though nothing raises the soft one.

**Fix.** It reads the soft limit, unless it finds that it can start a process under a limit of 0.

**Cost.** None.

**Test.** The case of this name.
