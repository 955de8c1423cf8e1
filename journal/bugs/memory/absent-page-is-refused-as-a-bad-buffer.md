# A sound buffer was refused because its page had yet to come in

**How it showed.** A receive into 1,000 B of a page that userfaultfd fills on first touch failed with `bad_buffer`, "the buffer is not writable".

**Found by.** A tester of the fixes to the agent.

**Cause.** Buffers of up to 8 KB are tried with a futex call. The fault that the kernel takes for its store may not wait for userfaultfd, and gives `EFAULT`, which was taken for a missing right.

**Fix.** If the probe fails, the kernel is asked to populate the pages, which does wait. Only if that fails too is the buffer refused. Before Linux 5.14 there is no such request, and the probe's answer stands.

**Cost.** One more system call for a buffer that is refused, or whose page is absent. The caller waits for that page.

**Test.** The case of this name.
