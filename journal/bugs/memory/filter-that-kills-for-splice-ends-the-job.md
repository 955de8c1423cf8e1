# A seccomp filter that kills for splice ended the job

**How it showed.** The agent died of `SIGSYS` as the first rank joined. With the filter on the ranks alone, a rank died at its first block.

**Found by.** The developers, who had listed it as a limit.

**Cause.** The agent found out whether it may splice by trying, and the rank did not ask.

**Fix.** Under a filter, a child process tries both calls first, and there are no couriers unless it survives. A rank has couriers only if it has as many filters as its agent, as in a container. A different filter of the same count is not noticed. [One that comes after the join](filter-after-the-join-kills-a-rank-for-splice.md) has its own page.

**Cost.** One fork for an agent under a filter.

**Test.** The case of this name.
