# Pages are evicted amid all kinds of traffic

**How it showed.** It didn't. This case guards [the copy queue](../../the-copy-queue.md) and the progress thread. The simulation has no real threads, and the other cases each stage one slow page.

**Test.** Four ranks send, receive, probe, claim, cancel, read, write, drop, withdraw and add on five threads each. Meanwhile their pages are unmapped one by one, and userfaultfd maps each again after 0 to 6 ms, or now and then after 70. Every byte is checked, and a buffer is poisoned once it is the program's again. With the exclusion of atomics taken out, it reports a lost update.

An earlier form of the program also ran for 6 to 12 s in each of these ways, and found nothing: with ranks that fork and stop themselves or their agent for up to 120 ms, in ordinary memory and in an `Allocation`, without cross-memory calls, without `PROCMAP_QUERY`, with tiny budgets, and under `ulimit -v`.
