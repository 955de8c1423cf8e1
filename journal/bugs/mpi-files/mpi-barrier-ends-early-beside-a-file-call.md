# MPI_Barrier ended early beside a call on a file

**How it showed.** Over Orrery, with no fault, a thread of rank 1 called `MPI_File_set_view`. Rank 0's `MPI_Barrier(MPI_COMM_WORLD)` then succeeded at once, 2 s before rank 1 entered it.

**Found by.** A tester of the MPI components.

**Cause.** [An earlier fix](mpi-shared-file-pointer-hangs-behind-a-stopped-rank.md) began `MPI_File_set_view` and `MPI_File_seek_shared` with a barrier on the communicator in the file's handle. That is the program's own, so the two barriers matched each other.

**Fix.** The barrier runs on the duplicate that Open MPI keeps for the file, and only if the file has a shared pointer that Orrery has taken over.
The components' other messages on a program's communicator were read through. All of them belong to a call that is collective on it, or to the leaders of `MPI_Intercomm_create`.

**Cost.** None.

**Test.** `tests/cases/mpi-barrier-ends-early-beside-a-file-call`.
