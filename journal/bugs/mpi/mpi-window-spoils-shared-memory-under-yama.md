# A window spoiled shared memory under Yama

**How it showed.** With a stand-in for Yama's `ptrace_scope` of 1, each large message within a machine printed an error after the first window.

**Cause.** A process has one tracer. Open MPI allows any, and attaching to the agent replaced that with the agent.

**Fix.** A process that has loaded MPI allows any, unless Open MPI's transports are off. Naming the launcher, whose descendants Yama admits too, would not serve under `mpirun`. That was argued, and no real Yama was at hand.

**Test.** `tests/cases/mpi/mpi-window-spoils-shared-memory-under-yama`.
