# Threads that open one file have one shared pointer

**How it showed.** On two machines, two threads of each rank open one file at the same moment. `MPI_File_seek_shared` on one handle then moves the other's pointer too.

**Found by.** The work on [threads that failed to open one file](mpi-threads-fail-to-open-one-file.md).

**Cause.** Open MPI names the side file after the file and the root's process. It can be renamed only once all members have it open, and by then the other opening has it too.

**Fix.** The shared pointer is a component of Orrery's own, `src/mpi/sharedfp`, on both paths. The root has the system choose a new name for the side file, and tells the members.
That replaces the renaming, the list of openings and the removal of Open MPI's trial lock, each of which mended one way in which names met. A mutex around the opening would deadlock.
Moving the members to a new side file after Open MPI's opening would have left [long names](mpi-long-file-name-hangs-or-crashes.md) broken, and was not tried.

**Cost.** Between machines the default path now polls for the pointer's lock, and takes it [in turn](mpi-readers-starve-a-write-in-atomic-mode.md).
With four ranks on two machines, all appending, a round of `MPI_File_write_shared` takes 160 us instead of 42, and one of `MPI_File_write_ordered` 39 us instead of 136 (medians of three, on a busy host).
A job that is killed leaves a hidden side file
where it used to leave a visible one. None of this was tried on a real NFS.

**Test.** `tests/cases/mpi-threads-that-open-one-file-share-one-pointer`.
