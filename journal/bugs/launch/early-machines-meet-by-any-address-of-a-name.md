# Early machines met by any address of a name

**How it showed.** Real machines meet by a name that has two addresses, and that means 127.0.1.1 on machine 0, as on Debian. Those that start before machine 0 now each put their agent on either network by chance, where they used to take the resolver's first choice. An MPI job on Open MPI's transports then aborts in its first collective. Here the hosts prefer IPv4 and the second address is of IPv6. At 1eade504 the same job always ran.

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** Machines [dialled the addresses in turn](meeting-by-name-never-fills-over-ipv6.md), and kept whichever had its turn when the meeting opened.

**Why the checks missed it.** The case of that fix had two machines, and no MPI.

**Fix.** When a later address first answers, the machine begins again with the first.

**Cost.** Where the first address drops packets, a machine waits for it twice, which takes under 20 s.

**Test.** The case of this name.
