# A crash after a long pause and the finish gave the status 0

**How it showed.** In a job on one host under `recover`, one machine is paused for 17 s. It wakes and gets its slot back, and the team finishes. Its rank then crashes. The launcher prints "rank 1 on machine 1 was killed by SIGABRT", and exits with 0.

**Found by.** The independent test of the launcher, by a model.

**Cause.** The hub ended its link to a machine after 15 s of silence, though the team took that machine back. It so never heard of the crash, and the coordinator took the machine's status of 134 for that of a killed launcher.

**Why the checks missed it.** No test paused a launcher's own process for so long, and then let a rank fail after the finish.

**Fix.** Except under `stop`, a link on one host outlasts any silence, as a death closes it anyway. Telling a kill from an exit at the coordinator would have cured this case, but would have left the hub deaf to a later loss of that machine.

**Cost.** None.

**Test.** The case of this name.
