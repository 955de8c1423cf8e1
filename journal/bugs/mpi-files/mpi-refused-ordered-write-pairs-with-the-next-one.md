# An MPI_File_write_ordered that one member is refused pairs with its next one

**How it showed.** If `MPI_File_write_ordered` refuses a bad argument at one member, the others don't hear of it. That member's next write completes their earlier one with `MPI_SUCCESS`, so the records are out of order.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI refuses the call before it asks any component, and a refusal at a file's error handler is not counted as a skipped collective.

**Fix.** Each call on a file in which the members exchange anything is [wrapped](../mpi/mpi-count-of-0-at-one-member-shifts-later-collectives.md). If it fails before it has begun a collective on the file's own communicator, it counts as skipped there.

**Cost.** After such a refusal at only some members, the file's collective calls fail for good.

**Test.** The case of this name.
