# Members that differed in a collective call on a file went on

**How it showed.** One member gave another flag to `MPI_File_set_atomicity` than the rest. The call succeeded at some, so the members were in different modes. `MPI_File_seek_shared` and `MPI_File_preallocate` took rank 0's argument for everybody's, and an opening with `MPI_MODE_APPEND` at one member took steps that the others didn't.

**Found by.** A search for other calls like [`MPI_File_set_size`](../mpi-files/mpi-bad-size-at-one-member-hangs-the-others.md), by a model.

**Cause.** Open MPI compares the flag by a broadcast, and the rest not at all.

**Fix.** These calls first compare their arguments by an allreduce, and fail at every member with `MPI_ERR_NOT_SAME`. Of the mode, only the bits that add collective steps are compared, since programs do give `MPI_MODE_CREATE` at one rank alone.

**Cost.** One more allreduce in each, except in `MPI_File_preallocate`, where it replaces a barrier.

**Test.** The case of this name.
