# Opening a file with a long name hung or crashed

**How it showed.** `MPI_File_open` hung for names of 236 characters or more. With a path of 400 characters it aborted.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** Open MPI makes the names of its side files by lengthening the file's. A root that can't create one returns early, and leaves the members in a barrier. The component `lockedfile` also puts the whole path
into a buffer of 256 bytes, in each opening, even if another component is chosen.

**Fix.** Orrery's [own shared pointer](mpi-threads-that-open-one-file-share-one-pointer.md) has a side file with a short name, and its members agree on whether they all have that. The launcher sets `OMPI_MCA_sharedfp=^lockedfile,individual`.

**Cost.** If Orrery's components decline because a script has changed the library, a file has no shared pointer between machines, and the calls that use one fail.

**Test.** `tests/cases/mpi-long-file-name-hangs-or-crashes`.
