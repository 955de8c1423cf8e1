# MPI_Comm_idup waits for a member that computes

**How it shows.** Two ranks start `MPI_Comm_idup`, and one then computes for 2 s. The other's wait takes those 2 s. An `MPI_Iallreduce` ends at once.

**Found by.** The independent test of MPI, by a model.

**Cause.** The members agree on the communicator's number in several rounds, and each round begins in Open MPI's progress loop.

**Why it is open.** No fix was built. The rounds change Open MPI's table of communicators, which has no lock unless the program has asked for threads. So another thread can't take them.

**Test.** The case of this name, which is expected to fail.
