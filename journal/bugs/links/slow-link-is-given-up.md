# A slow link was given up

**How it showed.** On a sound link of 1 Mbit/s, messages of 250 KB failed after 4.4 s with `peer_unreachable`.

**Found by.** The audit of 99c9612.

**Cause.** Only a whole frame or slice counted as progress. One that took over a second had its connection replaced, which threw away the part that had arrived.

**Fix.** The core asks its host how many bytes TCP has carried on the control connection and on the lanes, and a stall starts again whenever that count rises. A connection's first 2,400 B don't count, since a handshake passes a path that drops all large packets. Nor do any bytes once eight connections in a row have ended with nothing whole, so such a path still ends in an error.
Segments that arrive behind a gap [count too](very-slow-link-loses-its-lease.md), and the last delivery of all that was sent [does not](leave-misses-the-lull-between-two-cuts.md).

**Cost.** In each tick, one system call for each connection on which something is awaited.

**Test.** The case, `ConnectionProgress.AFrameOrSliceThatTakesSecondsIsNoStall` and `ConnectionProgress.LanesThatAllDieHalfWayEndInAnError`.
