# Ctrl-Z ended a wrapper that has job control

**How it showed.** A rank was a script with `set -m`. After a suspension it took its program's stop for the end, and the job exited with 0 though no program had finished.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** [The fix for `timeout`](ctrl-z-kills-a-job-behind-timeout.md) resumed parents before their children, and did not wait for a parent to stop.

**Fix.** A child in another group is stopped only once its parent is, and is resumed before it. A process that is traced is left alone.

**Cost.** A suspension may wait for up to 1 s for a parent to stop. A traced program in a group of its own runs on, as before.

**Test.** `tests/cases/ctrl-z-ends-a-wrapper-with-job-control`.
