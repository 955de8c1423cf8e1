# The doctor passes a /dev/shm that is too small for MPI

**How it showed.** With a container's usual 64 MB of /dev/shm, an MPI job of eight simulated machines fails in MPI_Init, with "PMIX ERROR: OUT-OF-RESOURCE". The doctor calls that shared memory "ok" for that job, and exits with 0.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** src/cli/doctor/checks.cpp wants 4 MB for each rank, and nothing for a machine. But the store of each machine's PMIx server takes about 8 MB.

**Fix.** The doctor also wants 9 MB for each machine on the host. It warns, and doesn't fail, as it can't know whether the program uses MPI.

**Cost.** None.

**Test.** The case of this name.
