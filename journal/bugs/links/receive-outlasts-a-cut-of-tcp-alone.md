# A receive outlasted a cut of TCP alone

**How it showed.** Two machines had talked, and their link was idle. TCP between them was cut, while heartbeats passed. A receive that named the peer had no result after 7 s.
A wildcard, and a large send that waited for its receive, did the same. Promise 4 excepts neither idle links nor cuts that let datagrams pass.

**Found by.** A tester of the core, as a lead.

**Cause.** A lease is kept by datagrams, and only a stream that awaited an acknowledgement was timed.

**Fix.** While an operation may wait for a machine from which nothing has come for 0.3 s, the agent sends it a **probe**: its last acknowledgement again.
Until TCP has delivered that, the stream is timed like any other, so it gets new connections and the same 4.4 s. The other agent need not answer, so a slow host loses nobody by this.
A probe that arrives puts off the other end's, so one serves both.

An agent that knows over 64 machines probes every 1.2 s, where the round trip is within 100 ms. The stall then counts from 0.9 s earlier, and has the 3.5 s of a lease.

These were rejected by argument. TCP's keepalive counts in whole seconds, and would be late. A frame that the other agent has to acknowledge costs two wakings instead of one, and would time that agent on links that are idle.

**Cost.** A segment, and a waking of the other agent, for each such link and interval. A wildcard counts for every link, as does any request of a rank with over 64 contexts.
Links that nothing waits for [still wake nobody](../../leases-that-wake-nobody.md). A cut of over a second now replaces the connections that are probed.

**Test.** The case, `ConnectionProgress.ACutOfTcpAloneFailsWhatWaitsOnAnIdleLink` and `ConnectionProgress.AnIdleLinkIsProbedWithinTheDeadlineInALargeJob`.
