# A rerun that had finished failed for a late machine

**How it showed.** A machine was cut off or frozen, and the next attempt finished without it. When it came back a few seconds later, every launcher exited with 143.

**Found by.** A tester of `--on-failure rerun`.

**Cause.** A launcher sends SIGTERM to a rank that has missed its team's finish. A steward took that for the user's signal, and aborted the job.

**Fix.** A launcher ignores the abort of a steward that it has itself asked to end.

**Cost.** None.

**Test.** `tests/cases/launch/rerun-that-has-finished-fails-for-a-late-machine`.
