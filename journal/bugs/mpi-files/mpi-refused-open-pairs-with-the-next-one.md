# An MPI_File_open that one member is refused pairs with its next one

**How it showed.** If `MPI_File_open` refuses a bad argument at one member, the others don't hear of it. That member's next opening completes their earlier one with `MPI_SUCCESS`, even if it names another file.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI's refusal shows only at the error handler, which is not told the communicator.

**Fix.** `MPI_File_open` is [wrapped](../mpi/mpi-count-of-0-at-one-member-shifts-later-collectives.md). If it fails before it has begun a collective on its communicator, it counts as skipped there, like [other refused makings](../mpi/mpi-refused-making-shifts-the-later-collectives.md).

**Cost.** None.

**Test.** The case of this name.
