# An MPI_File_write_ordered that one member is refused pairs with its next one

**How it showed.** If `MPI_File_write_ordered` refuses a bad argument at one member, the others don't hear of it. That member's next write completes their earlier one with `MPI_SUCCESS`, so the records are out of order.

**Found by.** The author of a related fix, a model.

**Cause.** Inferred: Open MPI refuses the call before it asks any component, and a refusal at a file's error handler is not counted as a skipped collective.

**Fix.** None yet. [Refused collectives of a communicator](../mpi/mpi-wrong-send-count-hangs-or-spoils-a-collective.md) are counted.

**Test.** The case of this name, which is expected to fail.
