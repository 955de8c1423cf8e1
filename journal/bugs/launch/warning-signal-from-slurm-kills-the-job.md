# A warning signal from Slurm killed the job

**How it showed.** `scancel --signal=USR1` went to every process of a step. The ranks handled it, but the agents died, and the job ended with 138.

**Found by.** A tester of the operator's tools.

**Cause.** Agents ignored only the signals that end a job.

**Fix.** Every agent ignores USR1 and USR2.

**Cost.** None.

**Test.** `tests/cases/warning-signal-from-slurm-kills-the-job`.
