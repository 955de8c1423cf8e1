# A path that ends every lane hangs a block

**How it showed.** A firewall reset each connection between two machines once it had carried 100 KB. A message of 4 MB neither arrived nor failed in 75 s, which was the longest trial. With resets after 20 KB and 400 KB, it was still pending when a wait of 10 s ended. The documents had admitted only eight tries and 15 s more.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** Heartbeats pass and each new connection carries bytes, so no lease ends. `Puller::watch_lanes` counts those bytes as progress eight times, and then waits for `longest_lane_stall`, which is 15 s.
Even that limit is not reached, as any slice that lands ends the stall, however short it is. Under a debugger, 16 slices landed in 175 ticks, amid 4,123 interruptions. Their lengths were not recorded. And a stall grows only at ticks that find a slice on a lane, which 72 of them did.

**Fix.** None was written. It takes a rule for how little progress counts as a cut, which must spare links that are merely slow. Or the block could go through the control stream, as it does for want of descriptors.

**Test.** The case of this name, which is marked as open. It holds if nothing is reset.
