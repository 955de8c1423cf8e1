# A bad buffer crashes a program right after a raw system call has blocked SIGSEGV

**How it showed.** A program blocks the signal through `syscall`, and sends from a bad page within the same tick of the coarse clock.

**Found by.** The author of [the wrappers](../../the-fault-guard.md#learning-of-a-new-handler-or-mask), a model.

**Cause.** The library learns at once only of changes that go through the C library's functions for signals.

**Fix.** None is in place. Asking the kernel at each use of a buffer closed this, at seven times the latency of a local message. 39119017 has the same gap, for all programs, and documents it.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
