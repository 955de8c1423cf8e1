# Transfers were late on long links

**How it showed.** With a round trip of 10 or 20 ms, the first large read from a machine took 1.5 times its bound, a halo behind a burst 1.25, and a block beside a rank that restarted in mid-write 1.15.

**Found by.** The audit of 99c9612.

**Cause.** Nothing dialled a read's lanes before its first fetch. Windows quadrupled in each round trip, and overshot. And to keep a failed write's slice from landing, all connections were replaced.

**Fix.** A machine that has exposed a region of over 64 KB dials the lanes of its long links ahead. Windows at most double. A failed write's slice is thrown away when it comes, and the connections are replaced
only if it has begun to land. The three take 0.66, 0.85 and 0.59 of their bounds.

**Cost.** On a long link a window needs twice as many round trips to open, and lanes may be dialled that are never used.

**Test.** `tests/cases/transfers-are-late-on-long-links`.
