# Dead hosts crowded out the heartbeats

**How it showed.** By reading, and then in the case: with the socket that a `wmem_max` of 208 KB allows, heartbeats for 50 absent hosts left no room for those to a live one. An agent could so have lost its live peers along with a dead rack.

**Found by.** The audit of 99c9612.

**Cause.** A datagram that waits for ARP counts against its socket, for up to 3 s, and all heartbeats leave from one socket.

**Fix.** A datagram that finds no room there leaves from a socket of its own, at another port. Receivers go by the card in a beat, and never by where it came from.

**Cost.** Four more system calls and a failed one for each such datagram. It is still lost if the agent has no descriptor left, or if a firewall insists on the source port.

**Test.** The case.
