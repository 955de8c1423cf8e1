# A refused making shifted the later collectives

**How it showed.** Open MPI refuses MPI_Win_allocate, MPI_Comm_idup or MPI_Comm_create at one member, for a bad argument such as a size that has overflowed. The others never hear of it, and that member's next call completes their earlier one. A put to the first window lands in the second, a broadcast on the first duplicate arrives on the second, and an allreduce returns the new communicator's number, all with MPI_SUCCESS. The last gave an error on 1eade504.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** The list of collective calls in [the fix for a wrong count](mpi-wrong-send-count-hangs-or-spoils-a-collective.md) lacked windows and several makings of communicators.

**Why the checks missed it.** The new test refused only calls that move data.

**Fix.** Those calls count too, and so does a failed `MPI_Intercomm_create` on its local communicator. `MPI_File_open` still doesn't, as its error handler is not told the communicator.

**Cost.** None.

**Test.** The case of this name.
