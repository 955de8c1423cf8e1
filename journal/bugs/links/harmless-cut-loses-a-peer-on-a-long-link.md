# A harmless cut loses a peer on a long link

**Promise.** docs/contract.md 4: "A pause or cut of up to 2 s ... causes no error" (C23). Neither it nor docs/limits.md bounds the round trip.

**How it showed.** Two machines, messages of 30 KB one after the other, one cut of 1.8 or 1.9 s. Both ends get `peer_unreachable` after 4.1 to 4.9 s.

| Round trip | Cut | Runs that failed |
|---|---|---|
| 400 ms | TCP alone (the case) | 5 of 5 |
| 400 ms | everything (ONLY=) | 2 of 3 |
| 100 to 350 ms | either | 0 of 15 |

**Cause.** Traces showed it. A stall may last 4.4 s, of which the cut takes up to 2 s and a round trip. A new connection takes three round trips, and its first flight one more, so at 400 ms only one fits.
A dial that fell into the cut was repeated only 1.3 s later. After a cut of everything, the dial first waited for an echo. And a dial that followed a silence was replaced after a second, when it needed 1.2 s.

**Found by.** A tester of the links.

**Fix.** With a round trip of 280 ms or more, the connection is replaced after 2 s whether or not the machine is heard, and the dial is then left alone for 2 s.
Such a dial **insists**: the agent starts a further try at each tick, and the first that is heard goes on. So it gets through within 50 ms of the cut's end.
The case passed 20 times of 20, and cuts of 1.95 s passed 12 times of 12 at 450 and 500 ms. [Longer links](harmless-cut-loses-a-peer-on-a-very-long-link.md) needed more.

**Cost.** Up to 14 descriptors and 20 SYNs a second for each such dial, while under 256 dials are under way. On such a link, a peer's pause of 2 s can now cost a new connection.

**Test.** The case.
