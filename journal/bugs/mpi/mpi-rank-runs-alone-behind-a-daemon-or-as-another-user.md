# An MPI rank can run alone behind a daemon, or as another user

**Open, with no fix left to try.** It is what the [search for singletons](../../finding-singletons.md) can't see, and was found by its author.

| The search misses | Because | What was tried |
|---|---|---|
| A process that a daemon starts for the rank, as behind `docker run` or `ssh` | It inherits nothing from the job, and may be on another host. | A wider search killed an unrelated program, and stopped a sound job. |
| Another user's process, or a setgid one, whose command doesn't lead to a file with MPI in it, as with Python and mpi4py, or a program that only that user can find or read. Open MPI 4 is still found, by its daemon. | The kernel hides its libraries and its memory. | Doing without the file stopped a program that only uses hwloc. seccomp and `ptrace` keep the wrapper from changing the user. Preloaded and audit libraries and `perf_event_open` end at it. |
| A process that lives and ends while both the launcher and `singleton-watch` are stopped, and the rank is not | Nobody looks. Ctrl-Z and a frozen machine stop the rank too, and are safe. | All evidence that outlasts the process also blamed sound jobs, and each way to hold the process broke some. |

A program that itself links MPI or Orrery is not searched, as it has no wrapper. If it clears its own environment before `MPI_Init`, it has asked to be a singleton.

**Test.** `tests/cases/mpi/mpi-rank-runs-alone-behind-a-daemon-or-as-another-user` shows the first two.
