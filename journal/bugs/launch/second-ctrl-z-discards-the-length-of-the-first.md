# A second Ctrl-Z discarded the length of the first

**How it showed.** A job on one busy host is suspended for 5 s, is continued, and gets Ctrl-Z again some milliseconds later. When it is continued for good, its sound machines may lose each other, and the job fails. It is a race, so 20 jobs run at once.

**Found by.** The independent test of the launcher, by a model.

**Cause.** The length of a suspension rode on a SIGCONT, and a stop discards a pending SIGCONT.

**Why the checks missed it.** The tests let a job run between two suspensions.

**Fix.** The length rides on a real-time signal. Those queue up, and the agent sums them, and reads its clock again until no more has come. Sending the total with each SIGCONT was argued against, as the next stop can still discard it just before the agent asks.

**Cost.** None.

**Test.** The case of this name.
