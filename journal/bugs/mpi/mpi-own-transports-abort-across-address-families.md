# Open MPI's own transports abort between IPv4 and IPv6 machines

**How it showed.** Two hosts each have IPv4 and IPv6, and reach each other by both. They meet over IPv6, and one has `--listen eth0`, which gives its agent the IPv4 address. Native jobs now work like that, but MPI on Open MPI's transports aborts in its first collective: the processes are "unable to reach each other".

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** On each machine, the launcher turned off the family that its own agent doesn't have.

**Fix.** Open MPI's TCP uses the family of machine 0's agent everywhere. A machine whose agent has the other takes its own address on the route to machine 0.

**Cost.** On such a machine, Open MPI's TCP listens at another address than the agent, which `--listen` has not chosen.

**Test.** The case of this name.
