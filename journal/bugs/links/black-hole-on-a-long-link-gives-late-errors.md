# A black hole on a long link gives late errors

**Promise.** docs/contract.md 4: errors within 5 s (B12, C18). docs/architecture.md lists a path that drops large packets among the faults that are found.

**How it showed.** Two machines, blocks sent one after the other. The path then drops every packet of over 1,000 bytes for good. Time until the last error, in s, one run each:

| Round trip | 30 KB | 200 KB | 1 MB | 8 MB |
|---|---|---|---|---|
| 20 ms | | 3.5 | 3.6 | 3.6 |
| 60 ms | | 3.3 | 4.4 | **5.3** |
| 100 ms | 3.8 | 3.8 | **5.3, 6.4** | **6.7** |
| 150 ms | | 4.5 | **19.3** | **19.4** |
| 200 ms | 4.5 | **19.3** | **19.2, 19.9, 20.9** | **19.6** |

**Cause.** Traces showed it. `BlackHoleWatch` gives a new connection a fixed second to get stuck. A new control connection and its lanes take about eleven round trips for that, so on such a link no evidence added up.
The control stream carried only small frames, so its own limit of 4.4 s never ran, and only the 15 s of `Puller::watch_lanes` ended the link.

**Found by.** A tester of the links.

**Fix.** Where the round trip is 40 ms or more, a lane that has been stuck for four round trips and up to 250 ms has 9,000 bytes of **padding** written into the control stream: repeated acknowledgements, and a frame that is waited for.
The stream's stall counts from when the lane got stuck. If only a lane is dead, the padding passes at once. If not, it is the first flight of each new connection, and the stream's limit applies, as it does to a small message.
Errors came after 4.3 to 4.6 s in 20 runs of the case, and within 4.95 s in 18 runs at 250 to 350 ms. [From 400 ms up](black-hole-on-a-very-long-link-gives-late-errors.md) that was not enough.

At first this made a harmless cut lose a peer in 7 runs of 24, with blocks at 250 to 400 ms. The receiver's clock for its lanes had run through the cut, so it replaced the new connection before the padding could be acknowledged.
A connection now gets its ten round trips from there too, and 48 runs of 48 passed.

Giving `BlackHoleWatch` more time was rejected by arithmetic: at 200 ms, its verdict would come after 5 s.

**Cost.** 9 KB for each such stall. The error does not mention the MTU, if the stream's limit comes first. [The incast](../membership/incast-on-a-slow-port-loses-live-senders.md) failed in 3 runs of 12, and in 2 of 12 before.

**Test.** The case, and `ConnectionProgress.ABlockOnALongLinkSurvivesAHarmlessCut`.
