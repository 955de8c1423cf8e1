# A read hung in a slow page of a stopped neighbour

**How it showed.** A rank read a region on its own machine for the second time, now in a page that had yet to come in. The owner was stopped, and its pager with it. The call that posts the read returned only when the owner ran again, after 7 s.

**Found by.** A tester of the fixes to the agent.

**Cause.** The reader made [such reads itself](../../reading-a-neighbours-region.md), with `process_vm_readv` in the caller's thread. Nothing interrupts that call, and nothing tells beforehand whether it will sleep.

**Fix.** There are no such reads any more. All go through the agent, which [leaves a stuck copy behind](slow-page-of-one-rank-kills-the-agent.md). The key words, the `region` report and two fields of commands have gone too.
Keeping them for the allocator's memory alone would not have done, as the call also waits for the owner's long `mmap` or `fork`.

**Cost.** A read of up to 8 KB within a machine now takes a turn of the agent and a porter. That was so already where the agent has enough spare cores, or where Yama keeps ranks apart.
[What direct reads had gained](../../sharing-cores-with-ranks.md) with a rank on every core is lost. In that layout, on a busy host, the median read of 256 B took 36 to 48 us instead of 4, in three runs each.
Larkspur's step has not been measured again.

**Test.** The case of this name.
