# Ctrl-Z killed a job of many simulated machines

**How it showed.** 250 machines on four cores ended with 137 after a suspension of 1 s.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** With [the fix for `timeout`](ctrl-z-kills-a-job-behind-timeout.md), every machine read the state of every process of the host. That this starved the agents was inferred, and not traced.

**Fix.** A machine follows the kernel's lists of its own descendants.

**Cost.** None.

**Test.** `tests/cases/ctrl-z-kills-a-job-of-many-machines`.

**Still open.** The case has failed twice since that fix, with the same status, once while only other cases were running. One agent was killed, presumably by its ranks for 3.5 s of silence.
That was not traced, so the case is marked as open again, unchanged. It holds in most runs.
