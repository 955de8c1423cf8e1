# A file's shared pointer hung behind a stopped rank

**How it showed.** Over Orrery, two ranks on two machines appended to a file with `MPI_File_write_shared`, and one was stopped. The survivor's write hung for as long as the stop lasted.

**Found by.** A tester of the MPI components.

**Cause.** Open MPI guards the pointer with a blocking lock, which the lost rank still held.

**Fix.** The calls in which one rank uses the pointer are Orrery's own. On one machine they advance it with an atomic, and no lock. Between machines they try the lock without blocking, and fail if it has been held for 2 s and a member is lost.
The lock can't be broken, as a stopped holder would set the pointer back when it is woken.

**Cost.** A rank that finds the lock taken looks again after 100 us. That was not measured.

**Test.** `tests/cases/mpi-shared-file-pointer-hangs-behind-a-stopped-rank`, and `MpiCorner`.
