# A page past a file's end crashed a thread that blocks signals

**How it showed.** A short buffer reached past the end of a mapped file. Its send ended the process with `SIGBUS` if the thread blocked signals, or ran the handler that the program had installed after its join.

**Found by.** The author of [the fix for lazy pages](lazy-page-is-refused-in-a-thread-that-blocks-signals.md), a model, whose price it was.

**Cause.** The kernel's own access fails alike for such a page and for one of an unprivileged userfaultfd. The mapping's rights decided, and both have them.

**Fix.** If the page that has failed is anonymous, it is taken for lazy as before. If it belongs to a file, the mapping's flags in `/proc/self/smaps` decide: it is bad unless the mapping is a userfaultfd's or a device's.
To unblock the signals for one touch would be quicker, but does nothing where the program has replaced the handler.

**What remains.** A page past the end of a file still crashes such a thread if its mapping is registered with a userfaultfd too.

**Cost.** In such a thread, [the first buffer](each-post-on-a-lazy-shared-page-reads-smaps.md) in an absent page of each shared mapping that an unprivileged userfaultfd supplies costs a reading of `smaps`, which walks all the process's pages. So does each that is refused for this reason.

**Test.** The case of this name.
