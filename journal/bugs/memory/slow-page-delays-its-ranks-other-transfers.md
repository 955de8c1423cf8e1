# A slow page delays its rank's other transfers

**How it showed.** A peer read a page of a rank that took 2 s to come in. A message of 8 B for another buffer of that rank took as long.

**Found by.** A review of the simulation's checks, which had been taught to count such transfers apart.

**Cause.** A [holdup](slow-page-of-one-rank-kills-the-agent.md) is of a whole rank. Promise 5 adds only the time of a transfer's own pages.

**Fix.** Only in part. Payloads of up to 8 KB [now pass through the ring](slow-page-holds-back-its-ranks-errors.md), and are placed when the rank looks. If it makes no call, 8 B are as late as before, which the case shows in a real job. The simulation's ranks always look, so there it sends 12 KB.
The rest needs a holdup for each copy, like [the late errors](held-up-rank-gets-its-errors-late.md). Where a long `mmap` or `fork` is the cause, the kernel makes every copy of that process wait in any case.

**Since [the copy queue](../../the-copy-queue.md)** and [the send pool](../../the-send-pool.md), only the rank's other queued copies wait, as it has one batch in flight. Its blocks and its own small sends and writes go on. Since [the rank matches](../../matching-in-the-rank.md), so do all eager messages, and the case shows the rest with one that is fetched.

**Cost.** The simulation times these transfers now, so about half of the seeds of `--holdups` fail. One names this case only if it would be in time, had it been posted two ticks and a round trip after the holdup.
The check doesn't know whose page was slow, so the transfer that met it counts as late too, though the contract gives that one the page's time.

**Test.** `tests/cases/slow-page-delays-its-ranks-other-transfers`, which is marked as open.
