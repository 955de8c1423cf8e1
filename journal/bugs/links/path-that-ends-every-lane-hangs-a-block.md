# A path that ends every lane hangs a block

**How it showed.** A firewall reset each connection between two machines once it had carried 100 KB. A message of 4 MB neither arrived nor failed in 75 s, which was the longest trial. With resets after 20 KB and 400 KB, it was still pending when a wait of 10 s ended. The documents had admitted only eight tries and 15 s more.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** Heartbeats pass and each new connection carries bytes, so no lease ends. `Puller::watch_lanes` counts those bytes as progress eight times, and then waits for `longest_lane_stall`, which is 15 s.
Why even that limit did not end the wait was not traced. The code allows two ways: a stall grows only at ticks that find a slice on a lane, and any slice that lands ends it, however short.

**Fix.** None was written. A lower limit alone would not help, since the present one is never reached.

**Test.** The case of this name, which is marked as open. It holds if nothing is reset.
