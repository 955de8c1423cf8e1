# Closing a file after a loss left a hidden file

**How it showed.** Over Orrery, a member was lost and the survivors closed the file. Its `.orrery-pointer-*` stayed in the folder.

**Found by.** A tester of MPI's files.

**Cause.** Open MPI's close returns as soon as its barrier has failed, without closing the shared pointer.

**Fix.** Orrery closes the pointer itself. Each member shares a lock on the side file while it has that open, and the last to close removes it. The root can't simply do so, as on NFS the others' calls would then fail.
A member that is stopped or cut off may still use the pointer, so it counts. If it is killed after the others have closed, the side file stays.

**Cost.** Three more system calls for each member and handle. That was not timed.

**Test.** `tests/cases/mpi-closing-after-a-loss-leaves-a-hidden-file`.
