# A bad buffer crashes a program that handles or blocks SIGSEGV

**How it showed.** A send from a bad buffer ends its process, if the thread blocks all signals, as the workers of a program with sigwait do, or if the program has installed a handler for crashes after its join. docs/api.md admits both.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** The guarded copy of a small buffer relies on the library's handler for SIGSEGV (since ebb7a713).

**Fix.** `GuardWatch` asks the kernel for the thread's mask and the two handlers, in each tick of the coarse clock in which the thread uses a buffer. It also asks for a buffer that the thread has not used lately, up to 64 times in a row and once for each 0.4 ms after that. Where the guard is out of action, the kernel checks each buffer first, as it did before there was a guard.

| Other options | Why not |
|---|---|
| Ask at each use | Three system calls, which is what the guard was made to spare. |
| Wrap `sigaction` and `pthread_sigmask` | That misses nothing in a program that links the library, but does nothing where it is loaded later, as under MPI or Python. |
| Install the handler again | A program's handler may pass signals back, and the two would call each other for ever. |

That left [a change and a bad buffer within one tick](bad-buffer-crashes-right-after-a-new-handler.md), so it now asks at each use after all.

**Cost.** A reading of the coarse clock for each use of a buffer: a local message took 0.64 us instead of 0.61, on a busy host. A program that blocks or handles the signals makes one or two system calls for each.

**Test.** The case of this name, and `FaultGuardDeathTest.TheKernelStandsIn…`.
