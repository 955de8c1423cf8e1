# A harmless cut loses a peer on a long link

**Promise.** docs/contract.md 4: "A pause or cut of up to 2 s ... causes no error" (C23). Neither it nor docs/limits.md bounds the round trip.

**How it shows.** Two machines, messages of 30 KB one after the other, one cut of 1.8 or 1.9 s. Both ends get `peer_unreachable` after 4.1 to 4.9 s.

| Round trip | Cut | Runs that failed |
|---|---|---|
| 400 ms | TCP alone (the case) | 5 of 5 |
| 400 ms | everything (ONLY=) | 2 of 3 |
| 100 to 350 ms | either | 0 of 15 |

**Cause.** Read from the code, not traced. A stall may last a fixed 4.4 s. Finding that the cut has ended, the dial, and the first flight take more round trips than fit into the rest.
It is older than the longer patience for slow connections: the agent of 6d3e986 failed in 3 of 4 runs at 400 ms, and in 1 of 4 at 350 ms.

**Found by.** A tester of the links.

**Still open.** No fix has been tried yet.

**Test.** The case of this name, which is expected to fail.
