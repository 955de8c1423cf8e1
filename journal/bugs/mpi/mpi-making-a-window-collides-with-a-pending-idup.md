# Making a window collided with a pending MPI_Comm_idup

**How it showed.** On both paths, with no fault, a program called `MPI_Comm_idup`, then `MPI_Win_allocate` on the same communicator, and then waited for the first. The window failed with `MPI_ERR_WIN`.

**Found by.** A tester of the fixes to the MPI components.

**Cause.** [An earlier fix](mpi-making-a-window-hangs-after-a-loss.md) had the members confer through Open MPI's nonblocking collectives, which are matched by the order in which they start. `MPI_Comm_idup` starts its own from the progress loop, so that order differed from rank to rank.

**Fix.** The members confer by plain messages, with a negative tag that nothing else uses. Those are abandoned after a loss just as the collectives were.

**Cost.** Each of the two steps of making a window, or four for a shared one, sends a message between every two members. The broadcast and the agreement used to go along a tree.

**Test.** `tests/cases/mpi-making-a-window-collides-with-a-pending-idup`.
