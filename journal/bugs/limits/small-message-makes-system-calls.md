# A small message makes system calls

**How it showed.** Version 0.2 sent a small message without a system call. With deff5fe8, each use of a buffer made three.

**Found by.** The author of [the fix that costs this](../memory/bad-buffer-crashes-right-after-a-new-handler.md), a model.

**Cause.** Only the kernel knows whether the program has just blocked or handled SIGSEGV.

**Fix.** The library [wraps the calls that set a handler or a mask](../../the-fault-guard.md#learning-of-a-new-handler-or-mask), and asks only after one of those, or once in a tick.

**Cost.** A change by a raw system call [is noticed up to a tick late](../memory/bad-buffer-crashes-right-after-a-raw-system-call.md), as in 39119017.

**Test.** The case of this name, and `ctest -L costs`.
