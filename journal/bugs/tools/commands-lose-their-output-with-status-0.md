# Commands lost their output with the status 0

**How it showed.** `orrery status > /dev/full` exited with 0, and so did `settings`, `explain` and `doctor`.

**Found by.** A tester of the launcher.

**Cause.** Nothing asked whether standard output had taken what was printed.

**Fix.** Every command asks at its end, and fails with 1. `status --watch` asks after each look.

**Cost.** None.

**Test.** The case of this name.
