# Crash after a pause and the finish gives status 0

**How it showed.** In a job on one host under `recover`, one machine is paused for 17 s. It wakes and gets its slot back, and the team finishes. Its rank then crashes. The launcher prints "rank 1 on machine 1 was killed by SIGABRT", and exits with 0.

**Found by.** The independent test of the launcher, by a model.

**Likely cause.** src/launch/link.cpp: 15 s of silence end a local machine's link for good, so the hub never hears of the failure. src/launch/coordinator.cpp: `status` takes every status over 128 for that of a machine whose own process was killed, and passes over it, though it is the rank's 134.

**Fix.** None has been tried. The finder's idea: Pass over a machine only if `ending.signal` is set.

**Test.** The case of this name, which is marked as open.
