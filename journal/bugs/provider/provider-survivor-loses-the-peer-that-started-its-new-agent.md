# A provider endpoint lost the peer that had started its new agent

**How it showed.** The agent of a libfabric endpoint that has no peers is killed. Another process of that host opens an endpoint, and so starts the next agent. Seconds later the two insert each other for the first time, and sends fail both ways with FI_EHOSTUNREACH. If the survivor is first to attach to the new agent, they work. Left to itself it was second in most runs. The case holds it for a moment to make that sure.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** A new agent reports each endpoint that it knows as lost and back, and counts them all as heard from. The provider resumes with no such peer, even one that is younger than the loss.

**Why the checks missed it.** In the tests the survivor started the new agent itself, or a loss counted as right.

**Fix.** The provider acknowledges such returns of peers that it has not inserted, until `fi_getname` has given out its new name. The first try had no such end, and brought back [an older hang](provider-endpoint-misses-an-address-inserted-without-its-agent.md): the agent had refused the peer just before the acknowledgement, so only one side kept the other lost.

**Cost.** A round trip to the agent in the first `fi_getname` under a new one. A return that is reported after that call is still a lasting loss.

**Test.** The case of this name.
