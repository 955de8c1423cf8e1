# A guard page amid a collective's buffer kills the rank

**How it showed.** An allreduce of 1 MB with a page of MADV_GUARD_INSTALL amid its buffer kills the rank with SIGSEGV. One of 32 KB gives bad_buffer.

**Found by.** The independent test of the fixes to withdrawals and collectives, by a model.

**Cause.** is_backed lets a mapping's rights and last byte speak for it, but such a guard splits no mapping.

**Fix.** A collective also asks the kernel, by `PAGEMAP_SCAN`, whether its buffer has such a page. Touching every page was rejected, as a post would then wait for slow ones. Linux 6.13 and 6.14 have guard pages and can't be asked, so the bug remains there.

**Cost.** For each buffer of over 8 KB, 1.2 us up to 64 KB, 2.7 us for 1 MB and 93 us for 64 MB. One more descriptor for an endpoint that makes such a collective.

**Test.** The case of this name.
