# A transfer waits for a back-off on a long link

**How it shows.** In the simulation, at a round trip of 100 ms, an acknowledgement that nobody waits for is sent as a cut of 1.6 s begins, and repeated during one of 0.3 s. A message that is posted 2.05 s after that takes about a second.

**Found by.** The tracing of [the same bug on short links](transfer-waits-for-a-back-off-that-nobody-timed.md).

**Cause.** Nothing times that acknowledgement, so the connection is left in TCP's back-off.

**Why it is open.** Replacing the connection [lost live peers](../links/idle-link-is-lost-in-a-queue-after-a-cut.md). A new connection is timed, and on a long link [it may not fit into the lulls between harmless cuts](../links/harmless-cuts-in-a-row-lose-a-peer-on-a-long-link.md). An idle link survives those now, and would then be lost. A late transfer was preferred to a false loss.
Short links now replace the connection when something first waits for it. Here that would take three round trips and the message a fourth, which is 400 ms of the 250 allowed.
Capping the back-off with `TCP_RTO_MAX_MS` needs Linux 6.15, and would repeat packets in vain behind a queue of over a second. It was not tried.
To mend both, the old connection would have to stay until the new one is up.

**Test.** `tests/cases/transfer-waits-for-a-back-off-on-a-long-link`, which is marked as open.
