# A fence that was refused at one member paired with its next

**How it showed.** `MPI_Win_fence` was refused at some members, for its assertions or within a lock. The others waited, and then succeeded with those members' next fence.

**Found by.** A search for other calls like [`MPI_File_set_size`](../mpi-files/mpi-bad-size-at-one-member-hangs-the-others.md), by a model.

**Cause.** Nothing told the others.

**Fix.** Each arrival at the barrier says how many fences its sender has been refused, and a difference breaks the barrier. A refusal is also sent to the next member in the ring, so that nobody waits for a further fence. Having a refused fence pass the barrier all the same would have made an error wait for all members.

**Cost.** A program that makes a wrong fence at only some members can't go on with fences on that window, and `MPI_Win_free` fails.

**Test.** The case of this name.
