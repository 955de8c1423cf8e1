# An earlier job's trace was given as this one's

**How it showed.** On real machines a job never started, and its launcher said that the trace had 8 operations. They were those of the job before it.

**Found by.** A tester of the operator's tools.

**Cause.** "This job" was whichever part of the kept folder had the latest calendar time.

**Fix.** The launcher lists the folder before the job, and takes the job from the parts that are new.

**Cost.** None.

**Test.** `tests/cases/trace-of-an-earlier-job-is-given-as-this-ones`.
