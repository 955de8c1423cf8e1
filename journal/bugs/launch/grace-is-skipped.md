# The grace was skipped

**How it showed.** A program that saves on SIGTERM was killed at once if a wrapper script had started it, or if the signal went to every process of
the job.

**Found by.** The audit of 99c9612.

**Cause.** The wrapper's death had its whole group killed. And a machine took the copies of one signal for a second.

**Fix.** A machine adopts orphans, and waits for a rank's whole process group until the grace is over. It does so too if the wrapper dies of such a
signal before the machine has had its own. Only `orrery` counts signals, and takes those within 50 ms for one, as `timeout` sends two. Agents ignore
the signals that end a job, so ranks can still communicate while they save.

**Cost.** A child that ignores the signal keeps the job for the whole grace. Under `restart`, it puts off the restart of a rank that died of such a
signal by as much. A first signal during a stop no longer kills at once.

**Test.** The case, `Run.ASignalToEveryProcessLeavesWrappedRanksTheirGraceAndTheirAgents` and `Run.ASecondSignalEndsTheGrace`.
