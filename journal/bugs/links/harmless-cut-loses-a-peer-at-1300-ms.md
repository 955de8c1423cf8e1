# A harmless cut loses a peer at a round trip of 1.3 s

**How it showed.** A cut of 1.95 s lost the peer in three runs of three.

**Found by.** The tests of [the fix for 600 ms](harmless-cut-loses-a-peer-on-a-very-long-link.md).

**Cause.** The cut and the two round trips of a [knock](../../knocks.md) take more than the 4.4 s of a stall.

**Fix.** None. A proof in one round trip would move the bound, and nothing can remove it: an answer that shows a cut to be over comes no sooner than 2 s and a round trip after its start, and the error of a lasting one is due in 5 s.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
