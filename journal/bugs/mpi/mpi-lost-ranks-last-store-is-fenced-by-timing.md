# A lost rank's last store into a window was fenced by timing

**How it showed.** By reading. [The design](../../windows-in-shared-memory.md) said that it rested on a running core finishing 32 KB in 3 ms.

**Found by.** The review of documented limits, by a model.

**Cause.** After shutting a gate, the owner waited for 32 rounds of 100 us, and then went on whatever the writer did. A thread that kept its core for longer within 32 KB of stores, as in a long page fault, could store afterwards.

**Why the checks missed it.** No test can pause a core, and the others stop the writer, which takes it off its core.

**Fix.** A thread enters its number in the gate for each access. The owner waits, with no limit, until each such thread has left, or its count of context switches in `/proc` has changed. Either proves that it stores no more.
A thread that is stopped or asleep does neither. It counts once the kernel has called it so in 32 rounds on end. That still rests on a core running the few instructions from there to the switch, but no longer on any store.

Dropped, by argument: `/proc/PID/syscall` is exact, but needs the right to trace. `wchan` reads 0 on some kernels. `membarrier` restarts sequences only in the caller's own process.

**Cost.** A gate has 64 B instead of 1. Beyond 15 threads of one rank within one part, accesses are records. A lost rank that is runnable but starved holds up the owner until it has run. Nothing was timed.

**Test.** `WindowGate.ShuttingOutlastsAThreadThatKeepsItsCore`, with a spinning thread for the paused one. No late store was shown in a real job.
