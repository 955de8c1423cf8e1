# A call on a file failed behind a survivor's lock

**How it showed.** Over Orrery, a rank was stopped outside any call. A survivor's write then failed after 2 s, because another survivor had the lock. The contract says that peers who were not involved carry on.

**Found by.** A review of promise P29. It was a known cost of [the fix for a stopped rank's lock](mpi-file-access-hangs-behind-a-stopped-ranks-lock.md).

**Cause.** The system can't name a lock's holder across machines, so after a stop or a cut any lock that lasted was taken for the lost rank's.

**Fix.** Each rank has a zone of the file's offsets, far beyond any data. Before it tries for a lock it locks the image of that range in its zone, and it gives up that mark last. A waiter fails only if a
lost rank's mark is in its way. That replaces the count of harmless losses, and its barriers in `MPI_File_open` and `MPI_File_set_atomicity`. It also covers a lost rank that takes the lock after the opening.

**Cost.** Two more system calls for each lock, which on NFS are round trips. That was not tried on a real NFS. A rank that is stopped within a try that fails keeps its mark, and all the bytes past the first
terabyte share one. In those cases a call can still fail after 2 s behind a survivor.

**Test.** `tests/cases/mpi-file-call-fails-behind-a-survivors-lock`.
