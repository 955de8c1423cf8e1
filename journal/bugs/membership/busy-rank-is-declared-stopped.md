# A rank that computed in thousands of threads was declared stopped

**How it showed.** A rank computed in 2,500 threads on one core. Its peers' operations failed with `peer_stopped`, though it had run all the time.

**Found by.** The audit of 99c9612.

**Cause.** The only sign of life was the keeper's pulse, and the keeper waited for the core behind the rank's own threads for over 3.5 s.

**Fix.** Once a pulse is late, the agent reads the process's user time at each tick, and takes its growth for a sign of life. A stopped or frozen process has none.
System time doesn't count, or a crashed process would seem alive for as long as it wrote its core dump. An agent is still judged by its pulse alone: its other threads may run while it is stuck.

**Cost.** One system call in each tick for a rank whose pulse is late, and none otherwise.

**Test.** The case, and `PulseOfABusyProcess`.
