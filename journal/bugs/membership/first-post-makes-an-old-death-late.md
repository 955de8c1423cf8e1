# A first post made an old death late for a restarted machine

**How it showed.** In seed 70256040, a machine was restarted while another, on which a rank had died long before, was paused. That one woke for a moment 1.9 s later, answered, and was paused again. The restarted machine's ranks had not been told of the death 5 s after their start.

**Found by.** The simulation.

**Cause.** Only the roster tells a restarted agent of an old death. So when the first word from a machine says that its roster has changed, the time for opening the link runs from the agent's start. But that was done only for a dormant link. Here a send had begun to open it just before, so the stall counted from the send, and the one echo had renewed the lease.

**Fix.** A link that is being opened is dated back in the same way.

**Cost.** A restarted machine whose first word from such a peer comes late has less time to connect after a post, and now the same as without one.

**Test.** `Detector.APostBeforeThatEchoDoesNotMakeTheOldDeathLate`.
