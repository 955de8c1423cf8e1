# A bad buffer crashes a program that handles or blocks SIGSEGV

**How it showed.** A send from a bad buffer ends its process, if the thread blocks all signals, as the workers of a program with sigwait do, or if the program has installed a handler for crashes after its join. docs/api.md admits both.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** The guarded copy of a small buffer relies on the library's handler for SIGSEGV (since ebb7a713).

**Fix.** None has been tried. The finder's idea: No cheap one is known. A setting could have such programs check their buffers by a system call.

**Test.** The case of this name, which is marked as open.
