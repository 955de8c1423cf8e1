# Separate openings tear reads under a lock on the whole file

**How it showed.** Four ranks each opened one file on `MPI_COMM_SELF`, in atomic mode, and at times locked all of it with `fcntl`. Each rank had 68 to 287 torn reads in 0.8 s, on both paths.
There were none with one opening, with locks that have a length, or with Open MPI set to lock files as on NFS.

**Found by.** A review of [the fix that passes a program's locks](mpi-atomic-write-waits-for-another-ranks-own-lock.md), which brought it, and names it as a cost.

**Cause.** Such a lock covers the turns, which keep separate handles apart. Only the members of one opening have a side file in common.

**Still open.** These ways were thought through, and none was built.
- Waiting for that lock brings back the hang of a program that is right. One that relies on atomicity between openings is not right by MPI, and is torn under `mpirun` too.
- Every access would have to take `flock`, as the program's lock may go at any time. It would then wait for a program's `flock`, which is the same hang.
- A side file that is named after the file would need an owner, across jobs and users, who removes it.

**Test.** The case of this name, which is expected to fail.
