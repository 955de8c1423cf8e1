# A buffer-only send was late in fresh pages

**How it showed.** `make faults` had seven late transfers in `profiles/infiniband-100`, at up to 1.91 of their bound. Alone on eight cores that job had none, and its worst took 0.37.
Beside `fetching-ahead` on four cores it had 11, at up to 1.92. The worst three were buffer-only sends of 6 to 8 MB, whose calls took 113, 82 and 52 ms. So were all five late transfers of one run of [the job at full load](transfers-are-late-at-full-load.md).

**Found by.** `make faults`, and then a log of the time, the CPU time and the page faults of each such call.

**Cause.** The copy's memory came in four sizes per doubling, and only a spare block of the same size was used again. So each new length met fresh pages: 420 MB of them in that job, and over 4 MB in each of 39 calls.
A copy of 4 MB took 0.4 ms of CPU time into used pages, and 4 ms into fresh ones. In a virtual machine that had given those pages back to its host, it took 13 ms. A rank that shares its core needs several times as long, and the receive's clock runs meanwhile.

**Fix.** Copies of 256 KB and more share one range of addresses, by best fit. Only a burst that is larger than any before it touches fresh pages. A copy that fits no gap gets a block as before.

| Also tried, for a copy of 8 MB | Median and worst of 150, in ms | |
|---|---|---|
| Plain fresh pages | 6.6, 7.6 | |
| `MADV_POPULATE_WRITE` first | 5.6, 7.4 | Too little gain for a further call. |
| Huge pages | 1.4, 29.4 | Whole free huge pages are just the ones that the host has taken back. |

Touching pages ahead of their use was not built, since the contract says that the budget is taken only as used. So a rank's first long copy still meets fresh pages.
The contract adds their time to the bound, but the checker of `make faults` doesn't.

With this and [the new order of blocks](block-that-lags-is-late-behind-a-later-burst.md), the same pair of jobs on four cores had one late transfer, a plain send at 1.13. Their appetites add up to seven cores.

**Cost.** The first long copy takes addresses for the whole budget. While one is under way, the pages of earlier ones are kept beside any short copies, so a rank may hold twice its budget, where it was five quarters.

**Test.** The case of this name, which counted 8,401 page faults and now counts 1, and `CopyPool.LongCopiesOfAnyLengthUseTheSamePages`.
