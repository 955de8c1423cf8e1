# MPI: fence succeeds at the target of a failed put

**How it showed.** An MPI_Put is accepted, and its transfer fails with nobody lost. The origin's fence reports that, but the target's succeeds without the data.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/mpi/osc/active_target.cpp, `Window::pass_barrier`, enters the barrier after any error but a loss. By reading, `complete` does the like, and a transfer that fails with `system` takes the same path.

**Fix.** None has been tried. The finder's idea: Tell the target of the failed transfer before the arrival, so that the call which ends its epoch fails too.

**Test.** The case of this name, which is marked as open.
