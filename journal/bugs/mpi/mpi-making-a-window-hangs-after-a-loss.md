# Making a window hung after a loss

**How it showed.** On the default path under `--on-failure continue`, a rank died, and a fence said so. `MPI_Win_allocate` on the same communicator then waited for ever.

**Found by.** A tester of the client libraries.

**Cause.** The members of a new window agree through Open MPI's collectives, which know of no loss on that path.

**Fix.** Those collectives are nonblocking now, and are abandoned once the windows' exchange has lost a member. Every member starts all of them in any case, so they stay in step.
The exchange knows only ranks that have shared a window with this one: see [the first window](mpi-first-window-hangs-after-a-loss.md).

**Cost.** An abandoned collective keeps its buffer and its communicator for good.

**Test.** `tests/cases/mpi-making-a-window-hangs-after-a-loss`.
