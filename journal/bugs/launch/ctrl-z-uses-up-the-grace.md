# Ctrl-Z used up the grace

**How it showed.** Ranks were saving their state after a SIGTERM when the job was suspended. They were killed while they stood still.

**Found by.** A tester of the launcher.

**Cause.** The launcher's processes run on through a suspension, and so did their timers.

**Fix.** The time that is granted to ranks, filters and machines is kept by a `JobClock`, which stands still with them. A stop or a signal that comes during a suspension ends that, for the agent too.

**Cost.** None.

**Test.** The case of this name.
