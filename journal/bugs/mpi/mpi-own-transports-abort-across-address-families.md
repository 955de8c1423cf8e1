# Open MPI's own transports abort between IPv4 and IPv6 machines

**How it showed.** Two hosts each have IPv4 and IPv6, and reach each other by both. They meet over IPv6, and one has `--listen eth0`, which gives its agent the IPv4 address. Native jobs now work like that, but MPI on Open MPI's transports aborts in its first collective: the processes are "unable to reach each other".

**Found by.** The independent test of the fixes to the launcher, by a model.

**Likely cause.** select_tcp_interface in src/launch/mpi/open_mpi.cpp turns off, on each machine, the family that its own agent doesn't have. The fix of machines-of-two-address-families-lose-each-other covers only the agents' datagrams.

**Fix.** None has been tried. The finder's idea: Choose one family for the whole job from its table, or turn off neither where the table has both.

**Test.** The case of this name, which is marked as open.
