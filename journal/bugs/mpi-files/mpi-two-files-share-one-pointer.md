# Two handles had one shared pointer

**How it showed.** With no fault, opening a file again set back the shared pointer of its first handle, whose next write overwrote the file's start. On one machine, so did opening a file of the same name in
another folder. That happened on both paths, and a plain `mpirun` sets the pointer back too. Over Orrery, survivors hung when they opened a file again whose pointer a stopped rank had locked.

**Found by.** The work on [a reopened file's lock](mpi-reopened-file-hangs-behind-a-stopped-ranks-lock.md).

**Cause.** Open MPI keeps the pointer in a side file, which it names after the file and the root's process. A close that fails for a loss leaves that file there.

**Fix.** Once all members have the side file open, the root gives it a name of its own. Two threads that open files of one name at the same moment can still meet in it.
[Orrery's own component](mpi-threads-that-open-one-file-share-one-pointer.md) for the pointer has since replaced this.

**Cost.** One renaming for each opening. That was not timed, nor tried on a real NFS.

**Test.** `tests/cases/mpi-two-files-share-one-pointer`, and `tests/cases/mpi-reopened-file-hangs-behind-a-stopped-ranks-lock` for the hang.
