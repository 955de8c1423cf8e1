# MPI_File_sync failed beside another file's request

**How it showed.** The call failed at a rank that had a request on another file, and left the other members in their barrier. It also failed with no request at all, in 2 of 4 jobs whose threads had made requests side by side.

**Found by.** A reading of Open MPI's calls on files.

**Cause.** Open MPI keeps the requests of all files in one list, and refuses the call unless that is empty. No mutex guards the list.

**Fix.** The requests are Orrery's own, in `src/mpi/io/requests.cpp`, and are in no list. Each is made complete, after the blocking call has done its work.

**Cost.** None beyond [that of the earlier fix](mpi-nonblocking-read-past-the-end-hangs.md).

**Test.** `tests/cases/mpi-sync-fails-beside-another-files-request`.
