# A script around an MPI program found no rank

**How it showed.** Under `orrery run`, `$OMPI_COMM_WORLD_RANK` and its kin were empty. Scripts choose each rank's file or device by them, so all ranks took the same.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI documents these variables, but it is `mpirun` that sets them.

**Fix.** The launcher sets all six wherever it serves PMIx.

**Cost.** None.

**Test.** `OpenMpi.AScriptFindsItsPlaceAsUnderMpirun`.
