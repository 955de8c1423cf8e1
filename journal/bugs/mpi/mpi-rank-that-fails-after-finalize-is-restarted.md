# An MPI rank that failed after MPI_Finalize was restarted

**How it showed.** Under `restart`, a rank returned 3 after `MPI_Finalize`. Its second run overwrote its output file and died in `MPI_Init`, and the job's status was 1.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher asked whether the rank was still connected to its PMIx server, and not whether it had ever been.

**Fix.** A failed rank that has been in `MPI_Init` stops the job, with its own status.

**Cost.** None.

**Test.** The case of this name.
