# A file's shared pointer hung behind a stopped rank

**How it showed.** Over Orrery, two ranks on two machines appended to a file with `MPI_File_write_shared`, and one was stopped. The survivor's write hung for as long as the stop lasted.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI guards the pointer with a blocking lock, which the lost rank still held.

**Fix.** The calls in which one rank uses the pointer are Orrery's own. On one machine they advance it with an atomic, and no lock. Between machines they try the lock without blocking, and fail once they have waited for 2 s and a member is lost to a stop or a cut.
The lock can't be broken, as a stopped holder would set the pointer back when it is woken. `MPI_File_set_view` and `MPI_File_seek_shared` begin with a barrier, so that their root finds the lock free.
This left [other locks](mpi-file-access-hangs-behind-a-stopped-ranks-lock.md), and at first [let threads collide](mpi-threads-get-the-same-place-in-a-file.md).

**Cost.** A rank that finds the lock taken looks again after 100 us, and those two calls have one more barrier. That was not measured.

**Test.** `tests/cases/mpi-shared-file-pointer-hangs-behind-a-stopped-rank`, which needs luck to show it, `tests/cases/mpi-file-access-hangs-behind-a-stopped-ranks-lock`, which doesn't, and `MpiCorner` with `shared_pointers`.
