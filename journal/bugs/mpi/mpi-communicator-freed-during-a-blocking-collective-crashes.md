# A communicator that was freed during a blocking collective crashed the rank

**How it showed.** One thread freed a communicator while another waited in an `MPI_Bcast` on it. The rank died of SIGSEGV, on both transports.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Only the call's message held the communicator, and Orrery's wrappers used it after that had ended.

**Fix.** The wrappers hold it, [as they do the datatypes](mpi-datatype-freed-during-a-blocking-collective-misplaces-data.md). A schedule between groups also keeps the communicator of its own group, which `MPI_Comm_free` takes from the other at once.

**Cost.** As for the datatypes.

**Test.** The case of this name.
