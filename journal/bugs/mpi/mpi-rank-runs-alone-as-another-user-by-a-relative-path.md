# An MPI rank ran alone behind `sudo ./app`

**How it showed.** `orrery run -- sudo ./app`, with an MPICH program, runs each rank as a world of one and ends with 0. Nothing is said. The same job is stopped with the reason if the program is named by its absolute path. The file is readable, and no interpreter loads it, so the open case doesn't cover this.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** The search began with the launcher in the wrong field of its ancestry, and so looked for the program in the working folder of process 0. A wrapper that also changes the folder hid the file in any case.

**Why the checks missed it.** The older case had a shell that could be inspected in front of its relative path.

**Fix.** The fields are named. A process whose file can't be found or read is now blamed if it has loaded the topology and has UCX's thread. Taking any thread [stopped sound programs](../launch/threaded-program-of-another-user-is-taken-for-mpi.md).

**Cost.** Such a program is stopped even if it uses hwloc and UCX without MPI.

**Test.** The case of this name, and `mpi-rank-runs-alone-as-another-user-in-another-folder`.
