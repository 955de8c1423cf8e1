# A collective hung at a member that had returned

**How it showed.** One member failed at once, as it had not acknowledged the other's return. The other waited for ever. So did the successor of a leaver, and the partner of a rank whose agent had been replaced.

**Found by.** The audit of 99c9612.

**Cause.** A failure was told once, by a farewell, and none can go to a peer that is lost, unacknowledged or not yet started. An endpoint that had not acknowledged its own return could not even close its own context, whose envelopes then stayed for good.

**Fix.** A member that fails closes its own context by a command that nothing refuses. Its library keeps that, and its keeper repeats it to each new agent. A member that has waited 250 ms for a partner asks that partner's
agent whether the context is closed there, and asks again every 250 ms. Farewells remain, as the quick way. Keeping them until the peer returns was weighed: that needs a list for each peer, which must also outlive agents, and fails a successor
that never joins those collectives.

**Cost.** Four small round trips a second for each member that waits, which a trace shows as atomics. A new access mode and a new command.

**Test.** The case, `Fault.AFailureOutlivesTheAgentThatKnewOfIt` and `Fault.ALeaversSuccessorIsNeitherLeftWaitingNorMistakenForIt`.
