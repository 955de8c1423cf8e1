# A bad buffer crashes a program right after it has installed a handler

**How it showed.** A program sends from a page, installs a handler for SIGSEGV, protects the page and sends from it again, all within one tick of the coarse clock. Its handler runs.

**Found by.** The author of [the fix for later handlers](bad-buffer-crashes-beside-a-handler-or-a-mask.md), a model.

**Cause.** For a page that it has just used, a thread asks about its handlers only once in a tick.

**Fix.** None. That page lists the options. Only three system calls for each use of a buffer would close this gap.

**Test.** The case of this name, which is expected to fail.
