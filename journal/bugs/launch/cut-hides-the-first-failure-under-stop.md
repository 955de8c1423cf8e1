# Under `stop`, a cut hid the first failure

**How it showed.** A rank of machine 1 failed with 3 while that was cut off from machine 0. A second later, a rank of machine 0 failed with 5. The cut healed after 9 s. Machine 1's launcher exited with 3, and the others with 5.

**Found by.** The developer, while fixing [the same with one failure](cut-hides-a-failures-status-under-stop.md).

**Cause.** The hub gave its verdict 3 s after the order to stop, whoever had not answered by then.

**Fix.** It waits for a silent machine until that has been heard, or its link has ended.

**Cost.** That of the other fix.

**Test.** `tests/cases/cut-hides-the-first-failure-under-stop`.
