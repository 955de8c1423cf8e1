# A block was late on a link of unknown length

**How it showed.** In the seed 1608336 at ffc392d, a message of 1.1 MB took 90 ms with a bound of 88, on a link with 5 ms of latency. It was the last of four such seeds to be traced.
Of the others, 1469078 was [a restart in mid-write](transfers-are-late-on-long-links.md), and 1853663 and 1922937 were [receives past the cap](../matching/receive-past-the-envelope-cap-is-late.md).

**Found by.** The simulation, in a million seeds.

**Cause.** The link was 130 ms old, and no ping had come back yet on a network that lost 5% of them. A round trip that is unknown reads as zero, so the link was taken for a short one.
The block began with a small window, and was confirmed at the end, which cost 18 ms.

**Fix.** A block is confirmed only if the round trip is known to be short. With that change the seed passes at ffc392d. The window still starts small until a ping is answered. The contract reports the 2 s after a loss apart,
and only the simulation's check is stricter.

**Cost.** Until a link's first ping is answered, its blocks are copied and not lent.

**Test.** `Confirmation.IsNotOwedOnALongLinkWhoseRoundTripIsUnknown`.
