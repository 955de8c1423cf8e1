# A dial from the end of a cut missed the lull

**How it showed.** Seed 101974 of `--flaps` gave a false `peer_unreachable`. One machine wanted a link through a cut of 2 s, a lull of 0.5 s and a pause of 2 s, and gave the other up.

**Found by.** The simulation.

**Cause.** The other machine was the one to dial, and came to want the link only 0.2 s before the lull. The cut swallowed its dial. It had seen too little silence to suspect any, so it waited the usual second.

**Fix.** A prompt echo after an unanswered ping shows that a cut has just ended. An unanswered dial then gets the quick tries that follow any silence. A slow host answers late, and keeps its time.

**Cost.** Up to two more dials after a lost ping.

**Test.** `Links.ADialFromTheEndOfACutIsRepeatedWithinTheLull`.
