# A write that did not fit succeeded, or never ended

**How it showed.** With a limit on the size of files in place of a full disk, `MPI_File_write`, `MPI_File_write_all` and the writes at the shared pointer succeeded without their data.
A nonblocking write hung or crashed.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** Open MPI ignores the failure of a write, and its nonblocking ones don't cope with a short one. [The earlier fix](mpi-write-succeeds-on-a-full-disk.md) was only for files that need locks, and only over Orrery.

**Fix.** On both paths and for every file, a call fails with `MPI_ERR_IO` if one of its writes fails or is cut short, or one of its reads fails. Of a collective call, it fails at the members whose
part that was. A split collective fails in its beginning, and then needs no end.

**Cost.** [Nonblocking calls end before they return](mpi-nonblocking-read-past-the-end-hangs.md). A write that is cut short no longer tells how much it wrote by succeeding with a short count.

**Test.** `tests/cases/mpi-write-that-does-not-fit-succeeds-or-hangs`.
