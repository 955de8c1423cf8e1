# Under `stop`, a cut hid the status of a failure

**How it showed.** Machine 0 was cut off for 8.5 s, and meanwhile a rank of machine 1 failed with 3. That launcher exited with 3. The other two exited with 1, and said that machine 1 was gone.

**Found by.** A tester of the operator's tools.

**Cause.** Under `stop` a launcher gave the hub 4 s to answer, and the hub gave the machines 3 s. When the cut healed, nobody who knew of the failure was left.

**Fix.** A launcher waits for the verdict until its link ends, [as it does for its last words under the other policies](short-cut-at-the-end-fails-a-finished-machine.md).
The hub waits likewise for a silent machine, which may have had the first failure, and then for its verdict to be heard.

**Cost.** Until a cut heals, a launcher can't tell it from a dead machine. So if a rank fails while a machine is silent, the launchers name the failure and exit only when that machine is heard,
or has been silent for 15 s. That includes ranks that fail on the error for a machine without power, whose launchers used to exit sooner. The ranks end as early as before, and a signal ends the wait.
No way keeps both the early exit and the status: a launcher may leave no process behind, and the kernel drops the last words of one that has exited as soon as the other side speaks.
A fault may cost time, but not a right answer.

**Test.** `tests/cases/cut-hides-a-failures-status-under-stop`, and `tests/cases/cut-hides-the-first-failure-under-stop`.
