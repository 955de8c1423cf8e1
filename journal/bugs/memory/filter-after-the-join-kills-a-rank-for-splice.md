# A filter that was set after the join killed a rank for splice

**How it showed.** A rank put a seccomp filter on all its threads after its join, which kills for `vmsplice`. It died of `SIGSYS` at its next block.

**Found by.** The developers, who had listed it as a limit.

**Cause.** The library [asked about filters](filter-that-kills-for-splice-ends-the-job.md) only at the join.

**Fix.** A courier that began without a filter asks before each loan whether it has one now. If so it declines, and the agent stages the bytes. [A second filter](second-filter-after-the-join-kills-a-rank-for-splice.md) was not noticed at first.

**Cost.** One `prctl` for each loan of 48 KB to 1 MB. A rank with any later filter on all its threads lends no pages, and that filter [could not kill for `prctl`](filter-after-the-join-kills-a-rank-for-prctl.md).

**Test.** The case of this name.
