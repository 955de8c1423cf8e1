# A harmless cut loses a peer on a very long link

**Promise.** docs/contract.md 4: a pause or cut of up to 2 s causes no error.

**How it shows.** With a round trip of 600 ms, a cut of 1.95 s lost the peer in 3 runs of 6. At 700 ms the job never got past its first messages, in 6 runs of 6 and with no fault. Before the fix for shorter links, that was so at 600 ms too.

**Cause.** The cut, a new connection and its first flight take 2 s and up to five round trips. From 480 ms up, that can be more than the 4.4 s of a stall. From 670 ms up, a dial's three round trips are more than the 2 s that it gets.

**Fix.** A [knock](../../knocks.md) shows in two round trips that the cut is over, and a dial gets at least four round trips, up to 4 s. The peer was kept in 12 runs of 12 at 600 ms, and in 3 of 3 each at 700 and 900 ms.
[A bound remains](harmless-cut-loses-a-peer-at-1300-ms.md).

**Cost.** As for knocks.

**Found by.** The tests of [the fix for shorter links](harmless-cut-loses-a-peer-on-a-long-link.md).

**Test.** The case of this name.

Before the fix, in the simulation, a cut of under 2 s with a pause inside it also lost the peer on shorter links: in 18 of 1,500 runs at a round trip of 270 ms, and in one at 240 ms. That was not traced, nor run again.
