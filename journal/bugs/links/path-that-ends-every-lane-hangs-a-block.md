# A path that ends every lane hangs a block

**How it showed.** A firewall reset each connection between two machines once it had carried 100 KB. A message of 4 MB neither arrived nor failed in 75 s, which was the longest trial. With resets after 20 KB and 400 KB, it was still pending when a wait of 10 s ended. The documents had admitted only eight tries and 15 s more.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** Heartbeats pass and each new connection carries bytes, so no lease ends. `Puller::watch_lanes` counts those bytes as progress eight times, and then waits for `longest_lane_stall`, which is 15 s.
Even that limit is not reached, as any slice that lands ends the stall, however short it is. Under a debugger, 16 slices landed in 175 ticks, amid 4,123 interruptions. Their lengths were not recorded. And a stall grows only at ticks that find a slice on a lane, which 72 of them did.

**Fix.** From the third connection in a row that ends within half a second with no slice landed, each halves the slices, as damage does. 4 MB then arrived in 1.1 s with resets after 400 KB, in 1.3 to 2.4 s after 100 KB, and in about 2 s after 20 KB. With resets after 5 KB it took 4.3 s once, and over 7 s once.
Doing so for connections of any age failed `LanesThatAllDieHalfWayEndInAnError`: where the path drops instead of resetting, each short slice took a stall of its own, and the error after 15 s became a crawl.

**Cost.** Shorter slices for a while after three quick resets in a row.

**Test.** The case of this name.
