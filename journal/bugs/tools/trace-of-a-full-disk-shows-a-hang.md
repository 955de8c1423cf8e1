# The trace of a full disk showed a hang

**How it showed.** The disk filled while agents recorded. The job ended well, but its trace had a third of the operations, no mark, and some that were unfinished to the end.

**Found by.** A tester of the operator's tools.

**Cause.** After a failed write the agent only printed a line, to a standard error that mpirun doesn't show.

**Fix.** The agent overwrites the last event that fitted with the mark that it has stopped recording. What was open at a mark has the outcome "not recorded", and ends there.
A file system that copies on write may refuse even that write.

**Cost.** One event in each file.

**Test.** `tests/cases/trace-of-a-full-disk-shows-a-hang`.
