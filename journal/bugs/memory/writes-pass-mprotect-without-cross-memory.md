# Without cross-memory calls, writes often passed an mprotect

**How it showed.** A rank protected a page for 20 us at a time while a peer wrote to it. With `ORRERY_CROSS_MEMORY=off` the page changed in 5,581 of 39,415 such spells.

**Found by.** The developer, while fixing [a write to a reused process id](../security/write-reaches-a-process-with-a-reused-id.md). It was then only written down as a limit.

**Cause.** `/proc/PID/mem` ignores the pages' rights, so the agent looked them up first.

**Fix.** Such an agent now puts the bytes into a courier's pipe, and the rank's own thread reads them into place, which no finished `mprotect` lets through. Four runs of 28,000 to 48,000 spells had no change.
The file is still used while no courier is at hand, since a stopped rank's regions must stay usable. [That rest is open](write-lands-after-mprotect.md).

**Cost.** Two switches of thread for each write or atomic of an agent that is denied `process_vm_writev`. The one-sided conformance tests took 160 to 191 ms, against 164 to 193 before, on a busy host. But the independent test of this fix counted 0.43 million swaps in 4 s, against 1.04 million before, in two runs each. Other agents pay nothing.

**Test.** The case of this name.
