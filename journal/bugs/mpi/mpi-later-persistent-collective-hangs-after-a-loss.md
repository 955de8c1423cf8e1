# A later persistent collective of MPI hung after a loss

**How it showed.** A communicator has had 64 persistent collectives, freed ones included. After a rank's death, MPI_Startall of a later persistent allreduce succeeds, and its wait hangs at every survivor.

**Found by.** The independent test of the clients, by a model.

**Cause.** Past its spare contexts, `choose` in src/mpi/coll/routing.cpp leaves barriers and predefined reductions to Open MPI's libnbc. `begin` in src/mpi/pml/calls.cpp refuses a collective's message at once after a loss. libnbc then returns from its start with the request active, and never completes it. MPI_Startall drops that error. MPI_Start returns it, but MPI_Finalize then reports the loss again.

**Fix.** Over Orrery, the persistent barriers and reductions that are made of messages are now the component's own schedules, which end with any error.

**Cost.** Their algorithms are other ones than Open MPI's. That was not timed.

**Test.** The case of this name.
