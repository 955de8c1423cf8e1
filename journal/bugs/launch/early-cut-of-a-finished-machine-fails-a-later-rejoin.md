# An early cut of a finished machine failed a later rejoin

**How it showed.** A machine whose ranks had ended was cut off for 5 s. Long after that, another crashed and rejoined. Every rank's last run ended with 0, but launchers exited with 1 and called healthy machines gone.

**Found by.** A tester of the operator's tools.

**Cause.** A finished agent took the loss of all others, after 3.5 s, for the job's end. It [waited out a cut](cut-at-the-end-fails-a-job-after-a-rejoin.md) only if it knew of a rejoin already, and otherwise left the matter to the hub. But a machine may rejoin at any later time, and the hub can't speak for it.

**Fix.** Under `continue` and `restart`, an agent always waits until a lost machine has been silent for 15 s. It does so also if a rank has failed, so that every launcher gets that status.

**Cost.** Under those policies, launchers exit no sooner than 15 s after a machine has died for good. That is up to 11.5 s later than before. A start that has been replaced waits as long after its last rank.

**Test.** `tests/cases/early-cut-of-a-finished-machine-fails-a-later-rejoin`.
