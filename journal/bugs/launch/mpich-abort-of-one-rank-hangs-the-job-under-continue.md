# MPICH's abort of one rank hung the job under `continue`

**How it showed.** Under `continue`, an MPICH rank's MPI_Abort(MPI_COMM_SELF) doesn't stop the job. The launcher says "carrying on", and the others wait with no end. With Open MPI the same program stops at once with the abort's code.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** MPICH aborts a communicator of one by a plain exit. The launcher saw a failed rank, and carried on.

**Why the checks missed it.** The tests aborted only `MPI_COMM_WORLD`.

**Fix.** A rank that speaks PMI, and exits by itself without finalizing, stops the job under any policy. One that a signal kills is carried on after, as before.

**Cost.** Under `continue`, an MPICH rank's own `exit` before `MPI_Finalize` stops the job too, as it looks the same. So does a wrapper that exits for a killed rank.

**Test.** The case of this name.
