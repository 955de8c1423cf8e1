# A meeting by name opens an agent to every network

**How it showed.** Two launchers of one host meet at `localhost`, which means both 127.0.0.1 and ::1, as on Debian. Machine 0's agent says that it is at 127.0.0.1, but it listens at every address of the host, and another host can connect to it. The same holds for any name of both families, so an agent that should be on a cluster's private network is on the head node's public one too. A caller still needs the secret.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** Since 79451d34, Coordinator::start_machines in src/launch/coordinator.cpp gives the agent the wildcard address if the meeting has both families.

**Fix.** Machine 0 holds its port at all addresses only during the meeting, and then opens it anew at the one that the hub has chosen. Offering one address of each family, as the others do, [failed](../launch/machine-0-takes-an-address-of-its-name-that-nobody-reaches.md).

**Cost.** None.

**Test.** The case of this name.
