# A crash or a hang could pass the cases

**How it showed.** With a launcher that only crashes, two of three cases said "cannot run", and `run-all` exited with 0.

**Found by.** The independent audit of the checks, by a model.

**Cause.** One word stood both for what the host lacks and for a job that had failed. About 140 cases used it for the second.

**Fix.** `lacks` is the only skip. `cannot`, a timeout and any other end without a verdict fail, in open cases too.

All 574 cases of that time were then run with such a launcher. 482 failed. Most of the others never start the launcher, or are open. But eight fixed cases and two open ones said "held", mostly since they accept a refusal and took
the crash for one. One matched the word "udp" in its own name, in the shell's report of the crash. Those check the status now, with `ended_by_itself`, or that the job had started.

**Cost.** A case whose staging misses on a busy host now fails CI, where it was skipped.

**Test.** `tests/tools/run_all_test.py` plants a crash and a hang.
