# MPI_Comm_create_group hung after a loss

**How it showed.** Over Orrery, with a lost rank in its group, the call hung in one run of nine. It hangs every time if one survivor has had its error from another call, and so doesn't come.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI's members vote along a tree, in plain messages on the parent communicator. Only those that named the lost rank failed. A member therefore waited for a live one that had given up.
A wildcard receive on the parent could also take a vote, and hang the call with no fault at all. It does so under a plain `mpirun` too.

**Fix.** The members agree in an `Assembly`, whose messages fail as a collective's do: at every member, once one is lost. No component can replace this call, so
`src/mpi/pml/creation.cpp` redirects Open MPI's function, by the means that Open MPI itself has for the C library's. Two tricks are gone with that: casting a lost member's vote, and failing the call at its last step.

**Cost.** MPI over Orrery needs a system that lets a process change its own code. Where that is forbidden, `MPI_Init` fails and says so. The default path is not affected.

**Test.** `MpiSurvivors` with `absent`, `MpiCorner` with `made_communicators`, and `MpiMessages.InitSaysSoIfItMayNotRedirectOpenMpi`.
