# A late MPI_Ssend to a freed communicator hung

**How it showed.** Over Orrery, with no fault, an `MPI_Ssend` arrived after its receiver had freed the communicator and gone to `MPI_Finalize`. Both waited for ever. MPI calls such a program erroneous, but [docs/mpi.md](../../../docs/mpi.md) says that the send fails.

**Found by.** A tester of the fixes to the MPI components.

**Cause.** `MPI_Finalize` discarded messages only after all ranks had met, which the sender never came to, and only for communicators that still existed.

**Fix.** A rank remembers the context and number of each communicator that it has freed. Once for each second that `MPI_Finalize` waits, it discards what has arrived for those, which fails the synchronous sends.
Communicators that still exist are left alone until all have met, since a sender may yet cancel.

**Cost.** A rank keeps some 50 bytes more for each pair of number and members that it has ever used.

**Test.** `tests/cases/mpi-late-ssend-to-a-freed-communicator-hangs`.
