# A write that is under way can land after mprotect has returned

**How it showed.** A rank protected a page for 20 us at a time while a peer wrote to it. In runs of 30,000 to 49,000 such spells, an `Allocation` changed in 0 to 8, and ordinary memory in 0 or 1.

**Found by.** The developer, while staging [the same without cross-memory calls](writes-pass-mprotect-without-cross-memory.md).

**Cause.** `mprotect` waits only for stores through the process's own page tables. The agent's mapping of an `Allocation` is another, and `process_vm_writev` pins a page and then copies through the kernel's.

**What was tried.** Having a thread of the rank make the store closes the gap, and is now done where it was widest. It can't close it for good: when that thread is late, the agent must store by itself, or a stopped
or frozen rank's regions would be unusable. Looking at the rights again after the store could fail the write, but the page would have changed all the same. That was only argued.

**Left to try.** Send every store through a thread of the rank, and fall back only once the kernel says that the whole process is stopped. Each small write would cost two switches of thread, and a rank that is
continued between that look and the store could still be overtaken.

**Test.** The case of this name, which is marked as open.
