# A guard page amid a collective's buffer kills the rank

**How it showed.** An allreduce of 1 MB with a page of MADV_GUARD_INSTALL amid its buffer kills the rank with SIGSEGV. One of 32 KB gives bad_buffer.

**Found by.** The independent test of the fixes to withdrawals and collectives, by a model.

**Cause.** is_backed lets a mapping's rights and last byte speak for it, but such a guard splits no mapping.

**Fix.** None has been tried.

**Test.** The case of this name, which is expected to fail.
