# In a large job, some launchers exit with 0 though last work was lost

**How it showed.** A team on 90 real machines has finished, and machine 0 is killed amid its rank's last work, which is never done. Some launchers say so and exit with 1. Others say nothing, and exit with 0.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/core/membership/termination.cpp: `at_last_work_` comes only from that machine's own heartbeats, and nobody passes it on. In a large job only its neighbours and those that have business with it get any. The hub, which would have told the rest, is gone with machine 0.

**Fix.** A farewell now says whether its sender has lost a machine at its last work, and after a loss every machine waits for every farewell. The receiver believes it only if it misses some machine too. Passing the loss on at once was rejected, as the machine may only be behind a cut that heals. It takes one bit of the heartbeat.

**Cost.** That bit changes the wire.

**Test.** The case of this name, which fails without the fix.
