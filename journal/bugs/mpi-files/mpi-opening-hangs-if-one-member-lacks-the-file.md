# An opening hung if one member lacked the file

**How it showed.** Two ranks on two machines had a folder each. `MPI_File_open` of a new file never returned.

**Found by.** A reading of Open MPI's calls on files.

**Cause.** Only the root creates the file, and only its outcome is passed on. A member that can't open it goes to the barrier of the closing, while the others go on with the opening.

**Fix.** The members agree on the outcome, in `src/mpi/io/agreement.cpp`. One that could open the file gets `MPI_ERR_IO` if another could not.

**Cost.** One more reduction in each opening.

**Test.** `tests/cases/mpi-opening-hangs-if-one-member-lacks-the-file`.
