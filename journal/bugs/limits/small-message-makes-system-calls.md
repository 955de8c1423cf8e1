# A small message makes system calls

**How it showed.** Version 0.2 sent a small message without a system call. Now each use of a buffer makes three.

**Found by.** The author of [the fix that costs this](../memory/bad-buffer-crashes-right-after-a-new-handler.md), a model.

**Cause.** Only the kernel knows whether the program has just blocked or handled SIGSEGV.

**Fix.** None is in place. Asking once in a tick spared the calls, but let a bad buffer crash its rank, which is the worse kind of bug.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
