# Machine 0 takes an address of its name that nobody reaches

**How it showed.** Machine 0's name has an IPv6 address and two of IPv4. The first of those is of no use to others: it is Debian's 127.0.1.1, in machine 0's own /etc/hosts. Machine 1 has no IPv6, and comes to the meeting by the second. The job starts with machine 0's agent at 127.0.0.1, and its first operation fails. This worked before the first fix of meeting-by-name-opens-an-agent-to-every-network. With FIRST=192.168.5.1, the first address is instead that of a second network, to which machine 1 has no route.

**Found by.** The independent test of the fixes, by a model.

**Cause.** Since the first fix of meeting-by-name-opens-an-agent-to-every-network, machine 0's agent has only two choices: the meeting's first listener, and the first address of the other family (open_alternative in src/launch/seat.cpp). Neither need be one at which the others have come. Before, Hub::own_address gave it such an address.

**Fix.** The hub chooses an address by which a machine has really come, and machine 0 [narrows its sockets to that](../security/meeting-by-name-opens-an-agent-to-every-network.md).

**Cost.** A peer that dials in that moment must dial again.

**Test.** The case of this name.
