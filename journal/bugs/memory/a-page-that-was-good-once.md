# A page that was good once crashed the library

**How it showed.** A buffer was used in a call, protected or unmapped, and passed again. The library crashed in its copy, where a fresh bad page gave `bad_buffer`.

**Found by.** The audit of 99c9612.

**Cause.** The library remembered which pages it had found good, to keep the kernel off the path of a small message. Nothing tells it when they go.

**Fix.** It remembers nothing, and asks the kernel in each call. Catching the fault instead would take a signal handler, which is the application's to set.

**Cost.** A system call for each page of a buffer's first 8 KB, in each post. Posting a receive of 64 B took 0.19 us and takes 0.71. One of 64 KB, with
[the check of its whole length](bad-buffer-destroys-a-confirmed-message.md), takes 1.8 us. Those are medians of 20,000 posts, in three runs on a busy virtual machine.

**Test.** `BadInput.APageThatWasGoodOnce`.
