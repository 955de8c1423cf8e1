# A burst of small messages outgrows a long link's first window

**How it shows.** In the simulation, at 10 Gbit/s and a round trip of 50 ms, one machine sends another 2,000 messages of 8 KB after a rest. The last take 1.15 of their bound.

**Found by.** The developer, in a sweep for [the bursts of many machines](halo-waits-behind-many-machines-on-long-links.md).

**Cause.** Inferred. A window starts at 2 MB, since the link may be slow, and doubles in each round trip. The bound has room for about three.

**What was tried.** That fix brought it down from 1.68. A wider first window was not tried: 2 MB are already 17 ms of queue at 1 Gbit/s.

**Test.** The case of this name, which is marked as open.
