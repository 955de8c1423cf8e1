# A write hung behind the rank's own lock

**How it showed.** With no fault, a rank locked its file with `lockf` and wrote to it through MPI. In atomic mode the write never returned, on both paths. Over Orrery it didn't in any mode, if the file needed locks as on NFS.
A plain `mpirun` does both.

**Found by.** A tester of MPI's files.

**Cause.** A lock on a whole file also covers the bytes beyond the data, where ranks leave their marks and signs. A mark belongs to a handle, so the system refused it because of the process's own lock, for ever.

**Fix.** A program's lock is no longer taken for a mark or a sign, and a rank does without a mark that such a lock covers. In atomic mode, [the handle's lock](mpi-closing-another-handle-tears-atomic-reads.md) goes around the
process's own, which keeps the others out there. An own lock for reading becomes one for writing while a write lasts.

**Cost.** Another system call for each refused try. That was not timed. [Another process's lock](mpi-atomic-write-waits-for-another-ranks-own-lock.md) was still waited for.

**Test.** `tests/cases/mpi-write-hangs-behind-the-ranks-own-lock`. It also looks at each byte's lock during and after a write.
