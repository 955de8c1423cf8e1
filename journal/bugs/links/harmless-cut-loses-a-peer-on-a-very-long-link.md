# A harmless cut loses a peer on a very long link

**Promise.** docs/contract.md 4: a pause or cut of up to 2 s causes no error.

**How it shows.** With a round trip of 600 ms, a cut of 1.95 s lost the peer in 3 runs of 6. At 700 ms the job never got past its first messages, in 6 runs of 6 and with no fault. Before the fix for shorter links, that was so at 600 ms too.

**Cause.** The cut, a new connection and its first flight take 2 s and up to five round trips. From 480 ms up, that can be more than the 4.4 s of a stall. From 670 ms up, a dial's three round trips are more than the 2 s that it gets.

**Why it is open.** A stall can't last longer, as a cut that never ends must give its error within 5 s. Only a handshake with fewer round trips would move the bound, and none can remove it:
an answer that proves the cut to be over comes no sooner than 2 s and a round trip after its start.

**Found by.** The tests of [the fix for shorter links](harmless-cut-loses-a-peer-on-a-long-link.md).

**Test.** The case of this name, which is expected to fail.

In the simulation, a cut of under 2 s with a pause inside it also lost the peer on shorter links: in 18 of 1,500 runs at a round trip of 270 ms, and in one at 240 ms. That was not traced.
