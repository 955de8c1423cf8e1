# Suspensions in quick succession got the agent killed

**How it showed.** A job was suspended for 1 s at a time, and ran for 2 ms in between. After some five rounds it ended with 137.

**Found by.** The developer, while tracing [a job of many machines](ctrl-z-kills-a-job-of-many-machines.md).

**Cause.** The agent pulsed at its ticks, whose clock leaves suspensions out, so it never came to the next one. The keepers looked at each waking, when the mark had gone, and added the gaps up to a lease.

**Fix.** The agent pulses as soon as it wakes from a gap of 250 ms or more.

**Cost.** None measured. An agent that gets no turn on a core in five wakings running, while a keeper gets one in each, would still be killed.

**Test.** The case.
