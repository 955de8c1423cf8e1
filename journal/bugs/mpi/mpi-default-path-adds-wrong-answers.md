# The launcher's choice of one-sided components gave wrong answers

**How it showed.** Under a plain `orrery run`, 13 of 27 runs went wrong that a plain `mpirun` on one host gets right. Accumulates from one origin lost
their order with status 0, `MPI_Win_wait` returned before the data was there, `MPI_Win_lock_all` hung, and threads were refused. Over the provider, puts landed
at the wrong place or rank.

**Found by.** The audit of 99c9612.

**Cause.** The launcher selected Open MPI's `sm` and `pt2pt`, or `sm` and `rdma`. Each of them has bugs, and so has `ucx`, so no choice among them is right.

**Fix.** A one-sided component of our own, `src/mpi/osc`, on both paths. An access is a record that its target carries out in order, in an MPI call or in a thread.
The launcher loads it only into the Open MPI that it was built for. Hardening a first form of it changed these things:

- Locks in strict order deadlock correct programs, and so does an `MPI_Win_lock_all` that takes them one by one. `window_lock.hpp` has the two exceptions.
  Simply trying again starved that call, and stalled everybody else, so its next attempt begins with the lock that was busy.
- Open MPI's barrier, and its `sm`, wait for ever for a lost rank. So a window has its own barrier, and makes its own shared memory.
- Random programs found that Open MPI's vector arithmetic gives wrong accumulates, so the launcher sets `op=^avx`. Its tables also have the wrong sign for
  `MPI_UNSIGNED_LONG` and `MPI_OFFSET`, which accumulates now avoid.
- A rank that a debugger held would have ended a job on the default path, so there the launcher lets the agents wait for it.

**Cost.** [mpi.md](../../../docs/mpi.md#windows) has the figures. With bound ranks, latency is about as before, and small and large puts run at 40 to 65% of their rate. With
`--bind none` a get and a flush take 112 us instead of 36 between machines, and 34 instead of 4 on one. A Fortran program of small gets, on four unbound ranks,
takes 4.6 s for 10,000 and 18.6 s for 40,000, instead of 1.0 and 2.9 s: slow, but no hang. Calls on allocated and shared windows within a machine are no longer loads and stores.
Reductions lose their vector instructions, which was not measured. On the default path, a cut of 3.5 s failed a window instead of stalling it, [which was mended later](mpi-windows-fail-behind-a-healed-cut.md).

**Test.** The case, and `tests/mpi/osc`: random programs of nested types in every kind of window and epoch, the corners, killed and stopped ranks, Fortran, and another
version of Open MPI. By hand, 100 seeds of the random programs ran on up to 18 ranks, and MPICH's one-sided tests ran on both paths.
