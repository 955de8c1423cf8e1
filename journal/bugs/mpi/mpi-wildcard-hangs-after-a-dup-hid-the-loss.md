# An MPI wildcard hangs after a dup has hidden the loss

**How it showed.** Over Orrery, a rank was killed during the last exchange of `MPI_Comm_dup`. The call succeeded at a survivor, whose next receive from `MPI_ANY_SOURCE` waited for ever.

**Cause.** Such a receive fails for a loss unless another call has reported it, and a loss counted as reported as soon as any message had failed for it. Open MPI ignores the outcome of the allreduce that ends the making of a communicator.
A program could hide a loss in the same way: with a failed request that it frees, or waits for only after the wildcard.

**Fix.** A loss counts when its error reaches the program. Blocking sends, receives and probes note that themselves. For the rest, `src/mpi/pml/reports.cpp` wraps the two functions through which Open MPI calls error handlers.

- Failing the making when its allreduce has failed would have cured only the dup, and was not built.
- Noting the report when a failed request is freed can't tell a wait from `MPI_Request_free`, and doesn't see collectives.
- Open MPI calls the handler of `MPI_COMM_WORLD` for a failed nonblocking collective on any communicator. So requests are credited one by one, and that call is not counted.

**Cost.** Two stores for each nonblocking receive, and one comparison for each blocking call.

**Test.** The case of this name. `steps.c` is the race, and `untold.c` stages 34 ways in which a failure is told or not. Of its first 22, six went wrong without the fix.
