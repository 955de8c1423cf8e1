# A write that is under way can land after mprotect has returned

**How it showed.** A rank protected a page for 20 us at a time while a peer wrote to it. In runs of 30,000 to 49,000 such spells, an `Allocation` changed in 0 to 8, and ordinary memory in 0 or 1.

**Found by.** The developer, while staging [the same without cross-memory calls](writes-pass-mprotect-without-cross-memory.md).

**Cause.** `mprotect` waits only for stores through the process's own page tables. The agent's mapping of an `Allocation` is another, and `process_vm_writev` pins a page and then copies through the kernel's.

**What was tried.** Having a thread of the rank make the store closes the gap, and is now done where it was widest. It can't close it for good: when that thread is late, the agent must store by itself, or a stopped
or frozen rank's regions would be unusable. Looking at the rights again after the store could fail the write, but the page would have changed all the same. That was only argued.

Two further ways were then built, and neither was kept. A peer kept 32 writes of 4 KB in flight, for 2 s, in three runs of each on a busy host. Each run had 30,000 to 50,000 spells.

| Small writes go | Changes, `Allocation` | Changes, ordinary | Thousands of writes, `Allocation` | Ordinary |
|---|---|---|---|---|
| As they do | 73, 90, 156 | 0, 1, 2 | 240, 250, 511 | 173, 198, 210 |
| Through a courier, if one is at hand | 0, 0, 0 | 0, 0, 0 | 62, 84, 85 | 61, 77, 85 |
| The same, with no courier at hand | 2, 2, 2 | 0, 1, 1 | 188, 251, 276 | 172, 255, 272 |
| Through `/proc/PID/mem`, if they are for an `Allocation` | 0, 0, 0 | 2, 3, 3 | 277, 295, 368 | 203, 250, 272 |

The courier takes two thirds off the rate, and the bug is back whenever it is absent, which the third row stages with `ORRERY_COURIERS=off`. The file is exact for a shared mapping, as the kernel holds the address space's lock during the copy and honours
that mapping's rights. But it overrides the rights of private memory, and blocks, which go from the socket straight into an `Allocation`, were not changed.

**Why the agent can't close it.** Promise 5 keeps a stopped rank's regions usable, so the agent must be able to store with no thread of the rank, and that rank can be continued and call `mprotect` at any moment of such a store.
Linux has two ways to change another process's present private page. `process_vm_writev` checks the rights, but copies after it has dropped the lock. `/proc/PID/mem` and `ptrace` hold the lock, but override the rights, unless the kernel was started with `proc_mem.force_override`.

**What is promised.** The contract ends a peer's access with a region's withdrawal, and does not mention `mprotect`. docs/api.md says only that it counts for an `Allocation` as for ordinary memory, and that a buffer must stay as it is until its operation has finished.

**Left to try.** A separate process that shares the rank's address space could store while the rank is stopped, though not while its whole group is stopped or frozen. The file could be used for the small writes of an `Allocation`, at a system call each, which would narrow the bug there.

**Test.** The case of this name, which is marked as open.
