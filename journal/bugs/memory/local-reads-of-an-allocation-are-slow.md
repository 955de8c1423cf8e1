# Local reads of an allocation were slow

**How it showed.** Even with [one look for each batch](atomics-on-an-allocation-are-slow.md), bursts of reads and writes of 32 KB on an `Allocation` took 1.4 to 1.8 times as long as at 895818f. It was never released.

**Found by.** A comparison with 895818f.

**Cause.** The look at the rank's mappings had been blamed, but it was under 2% of the agent's time. Copying was most of that. The copy queue has a buffer at each end, so a local read's bytes were copied four times instead of twice.
Between machines the checksum is the larger part: with it off, reads of 32 KB took 26 and 28 ms, against 35 and 36 with it, and 24 and 25 at 895818f.

**Fix.** Within a machine, a read of over 8 KB is fetched, and the buffer that one copy has filled is handed to the next. Nothing about the rank's pages is remembered. Between machines, the records of one flush now share their segments, which gains little.

Every rank makes 1,000 accesses to the next. Each cell has three alternating runs on four cores of a busy host, each the median of 15 bursts, in ms.

| | 895818f | Before | After |
|---|---|---|---|
| One machine, reads of 4 KB | 3.4, 2.8, 2.7 | 3.1, 1.8, 1.8 | 1.8, 1.8, 2.0 |
| Reads of 32 KB | 8.2, 8.0, 7.9 | 13.3, 12.6, 13.7 | 7.9, 7.7, 10.1 |
| Writes of 4 KB | 1.5, 1.6, 1.6 | 2.0, 1.8, 2.2 | 1.8, 1.7, 2.5 |
| Writes of 32 KB | 8.3, 8.4, 8.0 | 15.1, 12.7, 13.1 | 10.4, 10.0, 13.6 |
| Two machines, reads of 4 KB | 2.9, 2.7, 3.0 | 3.8, 5.3, 4.1 | 3.7, 3.8, 3.7 |
| Reads of 32 KB | 17.7, 17.8, 17.0 | 25.9, 24.7, 24.0 | 24.2, 24.1, 35.6 |
| Writes of 4 KB | 2.7, 2.5, 2.3 | 3.2, 3.3, 3.3 | 3.2, 3.2, 4.2 |
| Writes of 32 KB | 17.6, 18.3, 16.0 | 26.3, 26.7, 25.3 | 24.9, 24.9, 37.1 |

Sending them all over the lanes (`ORRERY_PROTOCOL=pull`) was tried too, in single runs. It won at 64 KB, was mixed at 32 KB, and took up to four times as long at 8 KB.

**Cost.** Such a read reports the protocol `pipeline`. Accesses between machines, and local writes, are still slower than at 895818f.

**Test.** `LocalAccesses.BytesCopiedFromARankDoNotPassThroughTheStream`.
