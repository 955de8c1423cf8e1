# Many unfinished collectives stalled their rank

**How it showed.** A rank with a few hundred thousand unfinished collectives all but stops. The first 100,000 start in 0.4 s, but after 45 s it has not got to 400,000. The same 800,000 calls in batches of 10,000 are over in under 4 s.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** Every task was woken every 50 ms, also those that only stood in their group's queue. Once a pass took that long, no thread came back from advancing them.

**Why the checks missed it.** No test had nearly so many.

**Fix.** A task that waits for its turn is woken only by its predecessor or a drop. The others get their ticks 256 at a time, with pauses of 2 ms, and a thread advances at most 256 before it looks at its own request.

Between two machines on a busy host, 200,000 queued barriers took 0.4 s to start and 7 s to run. A run of 2,000,000 had started them all, but was cut off after 60 s, before that rate would have ended it. Lists of two reads, which finished as more were posted, took 0.6 s for 200,000 and 5.0 s for 2,000,000.

Near the limit on requests it is still linear: starting 200,000 took 0.66 s, and 2,000,000 took 6.2 s. Those had all finished after 12.3 s, in one run on four cores.

**Cost.** With thousands of waiting tasks, each gets its tick later than after 50 ms.

**Test.** The case of this name. Its 800,000 collectives take 3 to 4 s.
