# Many mappings slowed each block before Linux 6.11

**How it showed.** Without `PROCMAP_QUERY`, a swap of 400 KB took eight times as long with 5,000 mappings. With 20,000 it took 55 ms instead of 0.7.

**Found by.** A tester who refused the newer system calls.

**Cause.** Each post of over 256 KB read all of `/proc/self/maps`, to see that its buffer had the right.

**Fix.** All pages of one mapping have the same rights, so [a guarded touch](../../the-fault-guard.md) of one page answers for it. `mremap` says whether a range is one mapping: asked to grow it in place by an impossible
amount, it gives `EFAULT` if not, and `ENOMEM` if so. A buffer of several mappings is divided by a binary search. The text is read only past 16 of them, or where `mremap` gives no answer, as for a device's memory.

| Option | |
|---|---|
| Populate or touch every page | It costs time by the length, and gives memory to the whole of a buffer that may be far longer than its message. Argued. |
| Keep the last reading of the map | It misses a page that has been protected since. Argued. |
| Check only the ends | A bad buffer would take a message. |
| **One touch and one `mremap` for each mapping** | Chosen. |

The agent had the same fault: it read the map for each slice in the allocator's memory, to see that it may use its own mapping. Once it has found the text longer than 64 KB, it treats that memory as ordinary. That took such a swap from 7.7 to 0.4 ms. The length is a guess.

**Cost.** On those kernels a long post brings in the first page of each mapping, and takes the lock on the address space for a moment. The way was tried on a newer kernel with the query refused, and not on 6.1 itself.

**The step with the newer calls refused.** A preloaded library refused them, for ranks and agents. It is `orrery bench larkspur` with three machines of eight ranks and cores on a 32-core EPYC, with the copy queue and the checksum. Four runs alternated.

| Refused | Full step, ms | Added to the compute, ms | Posting, ms | Short step, ms |
|---|---|---|---|---|
| Nothing | 576, 566, 550, 557 | 152, 142, 128, 144 | 2.5 to 2.9 | 16.8 to 17.6 |
| `PROCMAP_QUERY` | 589, 589, 560, 577 | 158, 159, 134, 144 | 2.7 to 3.2 | 17.6 to 18.6 |
| That and `sched_setattr` | 607, 593, 592, 579 | 175, 168, 167, 154 | 2.6 to 3.5 | 16.9 to 17.9 |

Without the query the step adds about 8 ms more, which is within the runs' ranges, and is not in the posts. Without short time slices it adds about 16 more again. That last row is not Linux 6.1 itself, whose scheduler is another one.

**Test.** The case, which compares the quickest of 101 swaps so that load can't fail it, and `PageCheck.*`.
