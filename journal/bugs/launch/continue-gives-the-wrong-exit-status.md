# Under `continue`, the exit status did not tell of the first failure

**How it showed.** A rank exited with 42, and the launchers of the other real machines exited with 0. On one host, a later failure gave the status in
about half of the runs.

**Found by.** The audit of 99c9612.

**Cause.** A machine kept a failure to itself, and the coordinator took the status of whichever machine exited first.

**Fix.** Each failure goes to the hub with its time. The hub keeps the earliest, and tells every machine. Beats carry a failed rank's status too,
along with the count of finished machines, so it also reaches launchers that have no hub.

**Cost.** One spare byte of the Beat. Without the hub, launchers agree that the job has failed, but may give the statuses of different failures, and
don't name the rank.

**Test.** The case, `RealMachines.AFailureReachesEveryLauncherWithoutTheMeetingPoint` and `RealMachines.EveryLauncherBlamesTheRankThatLeftFirst`.
