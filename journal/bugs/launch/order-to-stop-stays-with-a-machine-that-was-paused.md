# The order to stop stayed with a machine that had been paused

**How it showed.** In a job on one host under `restart`, one machine is paused for 17 s, and then works on. Later its rank uses up its restarts. The launcher says "stopping the job", but only that machine stops. The other ranks are never told, and the job runs on for as long as they do.

**Found by.** The independent test of the launcher, by a model.

**Cause.** The hub ended its link to a machine after 15 s of silence. On one host, orders to stop take no other way.

**Why the checks missed it.** No test paused a launcher's own process for so long, and then went on.

**Fix.** On one host, under any policy but `stop`, a long silence breaks MPI's fences as before, and leaves the link alone. A death closes it anyway.

**Cost.** None.

**Test.** The case of this name.
