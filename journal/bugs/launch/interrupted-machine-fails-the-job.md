# A machine that was taken down in good order failed the job

**How it showed.** Under `continue`, one launcher got SIGTERM, and its machine was brought back with `--rejoin`. Every rank's last run ended with 0, and every
launcher exited with 143.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** The launcher gave its agent the status of ranks that it had itself asked to end. If another rank kept the agent alive for a moment, its beats spread that status.

**Fix.** A rank that was asked to end has no status for the job. Its machine has not finished, so the job still fails unless it comes back.

**Cost.** None.

**Test.** `RealMachines.RanksThatTheirOwnLauncherHasEndedAreNoFailureOfTheJob`.
