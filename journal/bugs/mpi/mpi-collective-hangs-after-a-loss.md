# An MPI collective hung after a loss

**How it showed.** A rank died before `MPI_Allreduce`. Its neighbours in the tree got an error, and another survivor waited for them for ever.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI's collectives are directed messages, and only those that named the lost rank failed.

**Fix.** Once a communicator has lost a member, every message of its collectives fails, pending or new. Killing a random rank inside each of 37 calls showed that
Open MPI needs more help than that:

- `MPI_Allgatherv` ignores the failure of its broadcast, and reported success with wrong data. Each blocking collective now has a check around it (`src/mpi/coll/checks.cpp`).
- The search for a new communicator's number ignores failures, and went on for ever. Its collectives now refuse to start. In `MPI_Comm_create_group`, which has none,
  the lost member's vote was cast for it, until [that call was replaced](mpi-create-group-hangs-after-a-loss.md).
- A failed search leaves the parent in Open MPI's table twice, and `MPI_Finalize` freed it twice.
- An intercommunicator's collectives wait on a hidden communicator of the local group, which now breaks with it.
- With threads, `MPI_Waitall` spins for ever on a request that has failed already.
- `MPI_Sendrecv` forgets its receive if the send fails. That is now cancelled.
- `MPI_Finalize` waits in the launcher, which knows nothing of stopped or cut-off ranks. It now meets the others over Orrery, and fails for a loss that no call has reported.

**Cost.** A collective that could have finished, as the lost rank had done its part, may fail. Each blocking collective takes the component's lock once more.
With threads, `MPI_Waitall` polls instead of sleeping.

**Test.** `tests/cases/mpi-collective-hangs-after-a-loss`, and `MpiSurvivors` in `tests/mpi/pml`.
