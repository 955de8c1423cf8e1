# Persistent receives from a dead rank succeeded

**How it showed.** Over Orrery, two ranks exchanged a halo with `MPI_Startall` and `MPI_Waitall`, and one was killed. At every later step both calls succeeded, with the last halo still in the buffer. `MPI_Testall` and `MPI_Testany` did the same, and `MPI_Finalize` was silent.

**Found by.** A tester of the MPI components.

**Cause.** Those three calls of Open MPI's skip the error of a persistent request that has ended. Two more holes were beside it, for any request. `MPI_Request_get_status` never returns a request's error. And `MPI_Waitany` and `MPI_Testany` name one failed request but free all, so that a later wait for the others succeeds.

**Fix.** Over Orrery all five calls are its own, in `src/mpi/pml/waits.cpp`.

**Cost.** Three more of Open MPI's functions are redirected. Without threads too, `MPI_Waitall` now looks at up to 256 requests in each turn. That was not timed.

**Test.** `tests/cases/mpi-persistent-receive-from-a-dead-rank-succeeds`, and `MpiSurvivors` with `waits`, which tries each of the nine waits and tests, with and without statuses, persistence and threads.
