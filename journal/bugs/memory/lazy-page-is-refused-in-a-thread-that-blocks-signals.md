# A lazy page is refused in a thread that blocks signals

**How it showed.** A sound buffer of 64 B, whose page the program supplies through an unprivileged userfaultfd (UFFD_USER_MODE_ONLY), is refused with `bad_buffer` by send, receive and allreduce, if the thread blocks signals or the program has installed a handler for SIGSEGV after its join. Before 843a74a5 all three succeeded.

**Found by.** The independent test of recent fixes, by a model.

**Cause.** GuardWatch::check asks with a futex and MADV_POPULATE. Both fault in kernel mode, which such a userfaultfd answers with EFAULT, and that is taken for a missing right.

**Fix.** Where the kernel's own access fails, the rights of the mapping decide. The kernel gives the same answer for such a page as for one past the end of a file, and only `/proc/self/smaps` tells them apart, at a cost that grows with the process.

**Cost.** In such a thread a page past the end of a file crashed again, until [a further fix](page-past-a-files-end-crashes-a-thread-that-blocks-signals.md). Each lazy page costs a look at the map of memory.

**Test.** The case of this name.
