# Through the provider, a receive from any source failed for an idle peer that had closed

**How it showed.** With no fault, a master and a worker on another host inserted each other. The worker sent nothing, closed its endpoint and exited. The master's next receive from any source failed with `FI_EHOSTUNREACH`.
It did not if the worker had sent a message first, or was on the master's host.

**Found by.** A tester of the provider.

**Cause.** An insertion makes no link, and an agent that was started on demand ends with its last endpoint. When the master first needed the worker's machine, nobody was there to tell of the leave, and that looked like a crash.

**Fix.** An agent that finishes sends one datagram to each machine of another job that it knows and has no link to, and says which of its endpoints have left. The receiver keeps that like the departures of its own job.
It believes it only when it loses that machine without ever having had its roster, and so holds no message of those endpoints. One that died is not listed, and is lost as before.

**Cost.** That datagram. Nothing waits for it. An operation that names such a leaver still takes a lease to fail, now with `peer_left`. [Some of the bug remains](provider-wildcard-fails-for-a-peer-that-closed-unannounced.md).

**Test.** The case of this name, and `IdleStrangers` in `tests/core/protocol/leaving_test.cpp`.
