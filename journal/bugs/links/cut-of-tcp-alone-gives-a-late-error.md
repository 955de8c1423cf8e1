# A cut of TCP alone gave a late error

**How it showed.** By reading: where heartbeats pass and TCP doesn't, a block could take 5.4 s to fail.

**Found by.** The audit of 99c9612.

**Cause.** Stuck lanes were replaced after a second, and the new control connection then had its own 4.4 s.

**Fix.** That second counts against the new connection.

**Cost.** None that was seen.

**Test.** `ConnectionProgress.ACutOfTcpAloneFailsABlockInTime`.
