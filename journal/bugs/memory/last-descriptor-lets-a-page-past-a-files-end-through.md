# The last descriptor let a page past a file's end through

**How it showed.** A thread that blocked signals sent from past the end of a mapped file. It died of `SIGBUS` if its process had just one descriptor left, or if a seccomp filter refused it `pread64`.

**Found by.** The developers, models, by reading.

**Cause.** A mapping was [taken for a userfaultfd's](page-past-a-files-end-crashes-a-thread-that-blocks-signals.md) whenever `/proc/self/smaps` couldn't be read, and that guess was [remembered](each-post-on-a-lazy-shared-page-reads-smaps.md). The library itself held the last descriptor meanwhile, for `/proc/self/maps`.

**Fix.** The check has one file open at a time, reads `smaps` with `read`, and remembers only what it has seen there.

**What remains.** By reading, such a thread has a sound page of an unprivileged userfaultfd refused if no descriptor at all is left, or before Linux 6.11 if `pread64` is refused. A page past a file's end still crashes it where `smaps` doesn't exist, or if another thread takes the last descriptor amid the check.

**Cost.** One more opening of `/proc/self/maps` for each mapping with such an absent page in a buffer.

**Test.** The case of this name.
