# Threads that open one file have one shared pointer

**How it showed.** On two machines, two threads of each rank open one file at the same moment. `MPI_File_seek_shared` on one handle then moves the other's pointer too.

**Found by.** The work on [threads that failed to open one file](mpi-threads-fail-to-open-one-file.md).

**Cause.** Open MPI names the side file after the file and the root's process. It can be renamed only once all members have it open, and by then the other opening has it too.

**Fix.** None yet. A mutex around the opening would deadlock. The members could move to a new side file together after each opening, which was not tried.

**Cost.** None.

**Test.** `tests/cases/mpi-threads-that-open-one-file-share-one-pointer`, which is marked as open.
