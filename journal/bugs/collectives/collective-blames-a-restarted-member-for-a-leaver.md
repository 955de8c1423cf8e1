# A collective blamed a restarted member for a leaver

**How it showed.** Rank 1 had been restarted, which all had acknowledged. Later rank 0 began to leave. The next barrier named rank 0 at rank 1, but the healthy rank 1 at rank 2.

**Found by.** The promise check.

**Cause.** Rank 1 passed on [a culprit and a witness](cut-off-machine-blames-a-live-member.md), as after a cut. Rank 2 had once lost the witness and never the culprit, so it asked the culprit, and took the answer for proof that the witness had been cut off.
But a member answers until its leave is over, though it refuses messages from the start. Any earlier loss of the witness would do, with or without a restart.

**Fix.** A leave has only one end. A member whose collective fails with `peer_left` passes the leaver on as its own witness, so nobody doubts it.

| Option | |
|---|---|
| Forget the loss of a predecessor | It misses a witness that was once paused. Argued. |
| A leaver answers no question | A member that waits for it would not learn that its collectives have failed. Argued. |
| **The leaver is its own witness** | Chosen. |

**Cost.** None.

**Test.** The case.
