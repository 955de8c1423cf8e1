# A second filter that is set after the join kills a rank for splice

**How it showed.** A job ran under a seccomp filter that allows everything. A rank added one for all its threads that kills for `vmsplice`, and died at its next block.

**Found by.** The developer, while fixing [the same for a first filter](filter-after-the-join-kills-a-rank-for-splice.md).

**Cause.** `prctl` tells only whether a thread has any filter.

**Fix.** None. Only `/proc/thread-self/status` counts them, and one read of that took 13 us. Every job in a container would pay that for each loan of 48 KB or more, and a descriptor for each courier.
To read it once in a few milliseconds would miss a program that sets its filter between two blocks.

**Test.** The case of this name, which is marked as open.
