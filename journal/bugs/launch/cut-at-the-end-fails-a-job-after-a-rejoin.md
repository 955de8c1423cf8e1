# A cut at the end failed a job that had had a rejoin

**How it showed.** After a rejoin, a machine was cut off for 5 s while the ranks ended. All ended with 0, but launchers exited with 1 and called a machine gone. Without the rejoin, the same cut gave 0.

**Found by.** A tester of the operator's tools.

**Cause.** The hub waits 15 s for a silent machine, but it can't speak for one that has rejoined. That leaves the agents, and a finished agent exited as soon as the others were lost, after 3.5 s.

**Fix.** Where a machine has rejoined and no rank is known to have failed, an agent waits until a lost machine has been silent for 15 s. It waits first to hear that each has finished, and then to hear that each knows the same. A longer cut still gives 1, since nobody can then know better.

**Cost.** Such a job ends up to 11.5 s later if a machine has died for good in its last 15 s.

**Test.** `tests/cases/cut-at-the-end-fails-a-job-after-a-rejoin`.
