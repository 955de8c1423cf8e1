# A failed collective waited for a stalled block

**How it showed.** Amid an all-to-all of long blocks, machine 2 was cut off, and 2.6 s later the path between machines 0 and 1. Those two knew after 3.5 s that the collective had failed, but said so only once they had given each other up.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** A failed collective withdraws its transfers. A receive then waited 2.5 s for its slices, and a send until its link answered or was lost.

**Fix.** Both wait 750 ms, and then have the connection replaced to be rid of their slices. A send whose pages are lent then does without its receiver's answer. That is safe, as the receiver must confirm with the sender before it succeeds.
The error comes after 4.2 s. Shortening only the receive's wait was tried first, and left it at 6.0 s.

**Cost.** On a slow or paused link, a failed collective can have a connection replaced, so that other transfers repeat their slices.

**Test.** The case of this name.
