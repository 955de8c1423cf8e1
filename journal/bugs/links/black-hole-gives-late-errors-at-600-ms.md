# A black hole gives late errors at a round trip of 600 ms

**How it showed.** The path drops every packet of over 1,000 bytes. The last error came after 5.7 to 5.9 s, in three runs.

**Found by.** The tests of [the fix for 400 ms](black-hole-on-a-very-long-link-gives-late-errors.md).

**Cause.** By arithmetic: the next block's lane meets the fault up to two round trips late, and the receiver hears the verdict half a round trip after the sender.

**Fix.** None. That fix dates the stall back only as far as a harmless fault of 2 s and a [knock](../../knocks.md) leave room. A sender that waits for all of those needs 2 s and 4.5 round trips, which at 600 ms leaves 0.3 s for ticks and reports.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
