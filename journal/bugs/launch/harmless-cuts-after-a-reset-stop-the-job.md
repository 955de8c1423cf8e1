# Two harmless cuts stopped the job after a reset

**How it showed.** The launchers' connection was reset during a cut of 1.9 s, and another cut followed 0.56 s later. All of 32 jobs were stopped.

**Found by.** A tester of the operator's tools.

**Cause.** A link ends 3.5 to 4 s after a reset. The only lull in that time fell between the tries of the only dial.

**Fix.** That of [harmless cuts in a row](harmless-cuts-in-a-row-stop-the-job.md): dials overlap.

**Cost.** None beyond that.

**Test.** `tests/cases/harmless-cuts-after-a-reset-stop-the-job`.
