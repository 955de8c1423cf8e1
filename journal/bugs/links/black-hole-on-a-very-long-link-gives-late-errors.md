# A black hole on a very long link gives late errors

**Promise.** docs/contract.md 4: errors within 5 s.

**How it shows.** The path drops every packet of over 1,000 bytes. Blocks of 200 KB failed after 8.2 to 12.7 s at a round trip of 400 ms, and after 5.6 to 16 s at 600 ms. Blocks of 8 MB were in time.

**Cause.** The receiver replaces stuck lanes after 2 s. A trace showed that it had done so before the sender counted them as stuck, which takes four of TCP's round trips. So the stream was not padded until a later connection.

**Fix.** Padding at the first tick after those four round trips was not enough. On a link of 280 ms or more, the sender now pads the stream once a lane has delivered nothing for two round trips and 250 ms.
The stall is dated back by up to two round trips more, in which the fault may have waited for that lane. At 400 ms, the last error came after 4.5 to 4.85 s in 10 runs. [At 600 ms](black-hole-gives-late-errors-at-600-ms.md) it is still late.

**Cost.** 9 KB for each such stall.

**Found by.** The tests of [the fix for shorter links](black-hole-on-a-long-link-gives-late-errors.md).

**What is left.** The case failed later in a run of all cases, at 5.109 s. Run 20 at a time on four cores, it was late in 7 of 40, by up to 0.17 s. A model traced two causes:

- **The block is in the control stream.** What has passed just before the fault is acknowledged a round trip later, and the stall counts from then. With its limit of 4.4 s, two ticks and half a round trip for the verdict, the receiver's error comes after 5.1 s.
- **The block is the first for the lanes.** Their opening takes further round trips, so they met the fault up to 1.7 s late on a loaded host. Small frames ahead of the padding then end the stall that was dated back. The error came after up to 5.6 s.

**What failed.** The stall got its age back at the second padding, if the first was still unacknowledged. Then 23 of 60 runs were late, on a host that was more loaded. That does nothing for the first cause, and the receiver usually replaces the lanes before the second padding.
A lower limit on long links would mend the first cause, but takes its time from the harmless cut. It was not tried.

**Test.** The case of this name, which is marked as open again. So no test guards against the delays of 8 s and more.
