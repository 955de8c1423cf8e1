# Making the first window hangs after a loss

**How it showed.** On the default path under `--on-failure continue`, a rank died before any window had been made. The survivors waited in `MPI_Win_allocate` for ever.

**Found by.** The developer, while fixing the making of later windows.

**Cause.** A rank opens its endpoint with its first window, and the others learn the address through Open MPI's collectives. Until then nothing in a rank can see that another is lost. A rank that is at neither end of a lasting cut waits likewise.

**Fix.** None yet. [Watching the exchange](mpi-making-a-window-hangs-after-a-loss.md) covers only ranks that have shared a window. Opening the endpoint in `MPI_Init` was weighed and not tried: every rank of
such a job would have one, and a stop or a new agent before the first window would spoil all later ones.

**Cost.** None.

**Test.** `tests/cases/mpi-first-window-hangs-after-a-loss`, which is marked as open.
