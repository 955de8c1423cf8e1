# A program's lock was taken for a dead rank's

**How it showed.** A rank was killed that had never opened the file. A survivor then locked all of it with `lockf` for 4 s, and another's write, on `MPI_COMM_SELF`, failed after 2 s. Open MPI was set to lock as on NFS.

**Found by.** A review of the file locks, by a model.

**Cause.** A lock on the whole file also covers the bytes at which [each rank marks its locks](mpi-file-call-fails-behind-a-survivors-lock.md), and so passed for the mark of any lost rank.

**Fix.** It no longer does for a rank that is known to have died, since the system has released that one's locks. For [a stopped one](mpi-programs-lock-is-taken-for-a-stopped-ranks.md) it still does.

**Cost.** None.

**Test.** The case of this name.
