# A meeting listens at only one address of its name

**How it showed.** All hosts know machine 0's name by an IPv4 and an IPv6 address, as from DNS. Machine 1 has no IPv6. The meeting never fills, though the two reach each other over IPv4: machine 1 says "nobody answers" until its time is up.

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** The fix of meeting-by-name-never-fills-over-ipv6 covers only a name that means loopback on machine 0. For any other, open_meeting_point in src/launch/acceptor.cpp listens at the first address alone.

**Fix.** The meeting listens at each of the name's addresses that the host has. That alone let the machines meet, but their ranks then lost each other, as machine 0's agent had only the IPv6 address. Listening at all addresses cured that, but [opened the agent to every network](../security/meeting-by-name-opens-an-agent-to-every-network.md). A third machine that has both had [a bug of its own](machine-without-ipv6-loses-a-peer-that-has-both.md).

**Cost.** A listening socket for each further address of the name.

**Test.** The case of this name, which now runs a collective too.
