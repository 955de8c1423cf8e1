# A nonblocking write succeeded on a full disk

**How it showed.** Over Orrery, with Open MPI set to lock files as it does on NFS, nonblocking writes to a full disk succeeded with a count of 0.

**Found by.** A tester of [the fix for locks on files](mpi-file-access-hangs-behind-a-stopped-ranks-lock.md), which caused it.

**Cause.** Since that fix, Open MPI's blocking write does the work of such a file's nonblocking ones, and it ignores the system's error.

**Fix.** On a file that needs locks, any call fails with `MPI_ERR_IO` if one of its writes fails or is cut short, or one of its reads fails.
Other files [followed later](mpi-write-that-does-not-fit-succeeds-or-hangs.md).

**Cost.** A blocking write that is cut short now fails too, where Open MPI gives a short count.

**Test.** `tests/cases/mpi-write-succeeds-on-a-full-disk`.
