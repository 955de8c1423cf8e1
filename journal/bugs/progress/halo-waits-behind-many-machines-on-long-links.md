# A halo waits behind many machines on long links

**How it showed.** At 1 Gbit/s and a round trip of 10 ms, 499 machines each exchange eight messages of 8 KB with one machine. A halo that follows takes 3.4 times its bound. Fewer machines with longer bursts do the same.

**Found by.** The developer, while fixing [the same on short links](halo-waits-behind-small-messages-of-hundreds-of-machines.md).

**Cause.** On a link with a round trip of over 4 ms, a stream's first window is up to 2 MB, whatever the job's size.

**Why it is open.** No sender knows whether it is alone. If it started from its share of 4 KB, a lone burst of 2 MB would need nine round trips, and be late instead. Payloads past the share could stay behind and be pulled,
but then few small messages would go eagerly on such links, and the first would wait for lanes. Neither was built.

**Test.** The case, which is expected to fail.
