# Threads that made communicators deadlocked

**How it showed.** Two threads of each rank make communicators, each from parents of its own. While one thread waits in MPI_Comm_dup for a rank that has not entered yet, the other can't finish any making on a parent with a higher number, not even one of a single rank. If that rank is held up in the same way, the job spins for ever. A random program also hung with MPI_Cart_create, MPI_Comm_split and MPI_Intercomm_create among three threads.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI lets only the making with the lowest parent look for a number, and that takes its turn before the other members have come.

**Why the checks missed it.** Their threads started in the same order at every rank.

**Fix.** `hook/numbering.cpp` replaces the search by rounds of reservations, as `MPI_Comm_idup` has them, which take no turn. A barrier before Open MPI's search was argued and dropped: the two sides of an `MPI_Intercomm_create` may order two makings differently.
The local communicator of a new intercommunicator still gets its number from Open MPI, so a barrier does come before that.

**Cost.** A making usually has one allreduce less, and that of an intercommunicator one barrier more. Neither was timed.

**Test.** The case of this name, and `MpiCommunicators.ThreadsMakeThemInAnyOrder`, with six kinds of making on both transports.
