# MPI_Testsome dropped failed gets on Open MPI's own transports

**How it showed.** Beside another thread, it freed gets from a dead rank that it never listed. Their handles were null, so they passed for done.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** As [over Orrery](mpi-waitall-swallows-failures-beside-a-thread.md), Open MPI frees every request of the array that has failed by the time of the report. [An earlier fix](mpi-fortran-blames-the-wrong-get-on-own-transports.md) had narrowed that only for the calls for any request.

**Fix.** The calls for some, and `MPI_Waitall` where it is Orrery's, also hand over only the requests whose outcomes they give.

**Cost.** One more function in those calls.

**Test.** The case of this name.
