# A filter that was set after the join killed a rank for prctl

**How it showed.** A rank put a seccomp filter on all its threads after its join, which kills for `prctl`. It died of `SIGSYS` at its next block.

**Found by.** The developers, who had listed it as a limit.

**Cause.** Before each loan, a courier [asked with that call](filter-after-the-join-kills-a-rank-for-splice.md) whether it had a filter.

**Fix.** It now [reads the process's status](second-filter-after-the-join-kills-a-rank-for-splice.md), with a call that the C library's loader needs too. The C library still uses `prctl` to name each thread that Orrery starts.

**Cost.** Ranks without any filter pay for that read as well.

**Test.** The case of this name.
