# MPI: create group copies attributes and topology

**How it showed.** A communicator from MPI_Comm_create_group gets its parent's attributes and topology, as a duplicate would. A library then finds what it has cached for other members, and two ranks pass for a grid of four. It is the call that docs/mpi.md gives to survivors.

**Found by.** The independent test of MPI, by a model.

**Likely cause.** create_from_group in src/mpi/pml/creation.cpp passes `copy = true` to make_unnumbered. Open MPI's own ompi_comm_create_group does the same, so a plain mpirun and --mpi-transport open-mpi have it too.

**Fix.** None has been tried. The finder's idea: Pass false. For Open MPI's own transports, the hook would have to hide the parent's attributes and topology from ompi_comm_set.

**Test.** The case of this name, which is marked as open.
