# Threads failed to open one file

**How it showed.** With no fault, on two machines, two threads of each rank opened one file, each on a communicator of its own. `MPI_File_open` failed or hung within 100 rounds, in 5 of 5 jobs on each path.
A plain `mpirun` was right.

**Found by.** A tester of MPI's files.

**Cause.** The fix of [two handles with one pointer](mpi-two-files-share-one-pointer.md). Both handles have one side file, which the root creates and the members open after a barrier. The root renamed it for
the first handle between those two steps of the second.

**Fix.** The root keeps a list of its openings that are under way, and only the last one of a file renames the side file. A mutex around the opening would deadlock, as the ranks' threads come in any order.
Two such handles still have one shared pointer between them, as under a plain `mpirun`.
[Orrery's own component](mpi-threads-that-open-one-file-share-one-pointer.md) for the pointer has since replaced this.

**Cost.** The root resolves the file's folder in each opening. That was not timed.

**Test.** `tests/cases/mpi-threads-fail-to-open-one-file`.
