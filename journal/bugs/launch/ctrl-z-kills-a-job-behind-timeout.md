# Ctrl-Z killed a job whose program ran under timeout

**How it showed.** A wrapper script started its program under `timeout`. Ctrl-Z stopped the script and the agent, but not the program, which then killed the agent as frozen.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher stopped each rank's process group, and `timeout` makes a group of its own.

**Fix.** A machine suspends and resumes all of its descendants.

**Cost.** The first form of this fix had two bugs of its own: [with job control](ctrl-z-ends-a-wrapper-with-job-control.md), and [with many machines](ctrl-z-kills-a-job-of-many-machines.md).

**Test.** `tests/cases/ctrl-z-kills-a-job-behind-timeout`.
