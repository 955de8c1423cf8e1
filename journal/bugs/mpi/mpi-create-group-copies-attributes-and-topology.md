# MPI_Comm_create_group copied its parent's attributes and topology

**How it showed.** A communicator from MPI_Comm_create_group gets its parent's attributes and topology, as a duplicate would. A library then finds what it has cached for other members, and two ranks pass for a grid of four. It is the call that docs/mpi.md gives to survivors.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI does so, and Orrery's replacement had been written to behave alike.

**Why the checks missed it.** Their parents had neither.

**Fix.** Nothing is copied. Open MPI's own transports get a replacement too, of the same three steps as the original. Hiding the parent's attributes during the call was dropped, as another thread may be reading them.

**Cost.** A program that counted on the copy must set its attributes again.

**Test.** The case of this name, and `MpiCommunicators.HaveTheirOwnGroupsAndAttributes` on both transports.
