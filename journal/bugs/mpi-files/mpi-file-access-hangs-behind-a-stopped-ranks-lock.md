# Reads and writes hung behind a stopped rank's lock on the file

**How it showed.** Over Orrery, with Open MPI set to lock files as it does on NFS, a rank was stopped in a write. Every other rank's reads and writes hung, collective or not. On any file system, so did `MPI_File_set_view` with `MPI_DISPLACEMENT_CURRENT`.

**Found by.** A review of [the fix for the shared pointer's hang](mpi-shared-file-pointer-hangs-behind-a-stopped-rank.md).

**Cause.** On NFS, Open MPI takes a blocking lock on the whole file for each access, and on some other file systems one on its range. For that view, every member takes the shared pointer's lock.

**Fix.** Orrery takes those locks itself, as it does the pointer's, in `src/mpi/io/file_lock.cpp`. A call fails once it has waited for 2 s and a member is lost. Deaths alone don't count, as the dead hold no locks. Open MPI ignores the failure of a read or a write, so the error goes past it.
[Marks that name the holder](mpi-file-call-fails-behind-a-survivors-lock.md) have since replaced the guess, and its false errors.

**Cost.** On files that need locks, nonblocking calls end before they return, and a lock on a range covers the gaps of a strided access too. That was not timed, nor tried on a real NFS. After a stop or a cut, a call also fails if it is a survivor that keeps the lock from it for 2 s, since a lock's holder can't be named across machines.

**Test.** `tests/cases/mpi-file-access-hangs-behind-a-stopped-ranks-lock`, and `MpiMessages.FilesThatNeedLocksKeepTheirData`.
