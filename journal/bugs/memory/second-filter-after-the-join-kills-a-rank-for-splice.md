# A second filter that is set after the join kills a rank for splice

**How it showed.** A job ran under a seccomp filter that allows everything. A rank added one for all its threads that kills for `vmsplice`, and died at its next block.

**Found by.** The developer, while fixing [the same for a first filter](filter-after-the-join-kills-a-rank-for-splice.md).

**Cause.** `prctl` tells only whether a thread has any filter.

**Fix.** Only a status in `/proc` counts them, so a courier now reads that before each loan, through a descriptor that it keeps. To read it once in a few milliseconds would miss a program that sets its filter between two blocks.
It is the main thread's status, since a courier that opened its own could meet the filter first. The agent could read it too, but a filter would then have the whole way to the courier to slip in.

**What remains.** A filter that comes in the microseconds between that read and the call still kills. So does a second one before Linux 5.9, without `/proc`, or once the main thread has ended, where only `prctl` is left to ask.

**Cost.** 5.4 us for each loan of 48 KB to 1 MB, and a descriptor in the rank for each courier. A rank that puts a filter on its main thread alone lends no pages from then on.

**Test.** The case of this name.
