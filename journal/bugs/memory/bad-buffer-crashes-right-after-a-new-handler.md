# A bad buffer crashes a program right after it has installed a handler

**How it showed.** A program sends from a page, installs a handler for SIGSEGV, protects the page and sends from it again, all within one tick of the coarse clock. Its handler runs.

**Found by.** The author of [the fix for later handlers](bad-buffer-crashes-beside-a-handler-or-a-mask.md), a model.

**Cause.** For a page that it had just used, a thread asked about its handlers only once in a tick.

**Fix.** `GuardWatch::note_buffer` asks about the mask and the handlers at each use of a buffer. Two fixes were built, and the case held with each. These are the one-way times of a local `send` of 16 B, in three alternating runs on a busy host:

| | us |
|---|---|
| Once in a tick | 0.59, 0.60, 0.61 |
| **Ask about the mask and the handlers at each use** | 1.95, 2.12, 5.03 |
| Have the kernel check each buffer | 2.32, 2.39, 2.40 |

The first keeps programs on the guard's path, which also serves pages that userfaultfd has yet to bring.
A fix without system calls would have to learn of a new handler or mask without asking, and Linux has no such notice.

**Cost.** Three system calls for each use of a buffer, in every program, and a small message has about four uses. That [breaks row A99 of the promises](../limits/small-message-makes-system-calls.md).
[The figures](../../what-the-fixes-after-0-2-cost.md) show that messages within a machine suffer most. For that reason the fix was at first held back. It is in because a fix stays whatever it costs in speed.

[Wrappers of the C library's calls](../../the-fault-guard.md#learning-of-a-new-handler-or-mask) have since replaced it, and that cost is gone.

**Test.** The case of this name.
