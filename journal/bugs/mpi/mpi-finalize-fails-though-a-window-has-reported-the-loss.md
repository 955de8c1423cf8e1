# MPI_Finalize failed though a window had reported the loss

**How it showed.** Over Orrery, a rank was killed, and the survivor's `MPI_Win_fence` failed. Its `MPI_Finalize` then failed too, though that is only for a loss of which no call has told.

**Found by.** A tester of the MPI components.

**Cause.** `MPI_Finalize` asked only whether a call on messages had failed.

**Fix.** A window's calls and requests, and its making, note that they have told of a loss.

**Cost.** None.

**Test.** `tests/cases/mpi-finalize-fails-though-a-window-has-reported-the-loss`.
