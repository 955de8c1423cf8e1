# A trickle behind a probe lost a live peer

**How it showed.** On a sound link with a round trip of 100 to 400 ms, a rank waited for a message, and then got small ones, one after the other. After 4.4 s both ends got `peer_unreachable`, with no fault at all.
A harmless cut amid such messages did the same.

**Found by.** A tester of [the probes](receive-outlasts-a-cut-of-tcp-alone.md), which had brought this in.

**Cause.** A probe counted as delivered only at a tick at which TCP had nothing under way. The receiver acknowledged each message, and TCP's answer to that came with the next, so something always was.
Acknowledgements are not acknowledged, and these were too few bytes to count as a crawl. So the stall ran on, through new connections.

**Fix.** A probe also ends once TCP has delivered more on the present connection than at the last tick.

**Cost.** None.

**Test.** The case of this name.
