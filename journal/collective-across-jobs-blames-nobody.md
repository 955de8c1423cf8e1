# A collective across jobs blames nobody

**How it showed.** Four jobs shared a group, and two of them were cut off from each other. A third's broadcast failed with `group_broken` and the peer `no_rank`.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** The agent closes the context with its own name for a stranger, which means nothing in another job.

**Fix.** None yet, and none has been tried. Such a member could blame the one at which the context is closed.

**Cost.** None.

**Test.** `tests/cases/collective-across-jobs-blames-nobody`, which is expected to fail.
