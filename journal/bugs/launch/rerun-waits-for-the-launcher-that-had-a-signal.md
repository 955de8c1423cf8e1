# A rerun waited for the launcher that had had a signal

**How it showed.** The launcher of a spare got SIGTERM and exited, while the ranks elsewhere took a second to end. The other launchers stayed for 15 s, and under `--error-deadline 3600` until they were killed a minute later.

**Found by.** A tester of `--on-failure rerun`.

**Cause.** They went on passing the order to stop to the machine that had left, for three error deadlines.

**Fix.** The launchers of stewards give that up at their first review.

**Cost.** A machine that is cut off for longer doesn't hear of the signal. It waits for `--meet-timeout`, and exits with 1.

**Test.** `tests/cases/launch/rerun-waits-for-the-launcher-that-had-a-signal`.
